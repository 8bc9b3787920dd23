"""The arguments and the output of `cellcascade decisions`."""

import csv
import io
import json
import time

import numpy as np
import pytest
from typer.testing import CliRunner

from cellcascade.cli import decisions
from cellcascade.cli.app import create_app
from cellcascade.errors import InputError
from cellcascade.model.schema import InputSpec, OutputSpec, Schema
from cellcascade.telemetry.decision_messages import (
    DecisionAnswer,
    DecisionCounts,
    RecordGroup,
    get_record_dtype,
    pack_rows,
)
from tests.telemetry.support import build_fleet

CLASS_NAMES = ('=HYPERLINK("x"),\n\x1b[31m', "bleib ü")
CELL_ID = InputSpec("cell_id", "int64", ())
SCHEMA = Schema(
    (InputSpec("=x", "float32", (1,), value_names=("@rsrp",)), CELL_ID), (OutputSpec("handoff", CLASS_NAMES),)
)
TIME_MS = 1_772_370_180_000
"""2026-03-01T14:03+01:00."""


@pytest.fixture
def run_command(monkeypatch):
    def run_decisions(*arguments, has_inputs=True, **fields):
        records = np.zeros(2, get_record_dtype(SCHEMA))
        records["time_ms"], records["model_probabilities"] = TIME_MS, np.nan
        records["decision"] = [(7, 3, 0.5, 0, 1, 0, action, 2, 0, 0, (0.25, 0.75)) for action in (0, 1)]
        inputs = pack_rows(np.float32([[-90.5, *CELL_ID.pack_values([2**60 + 1])[0]]] * 2)) if has_inputs else None
        defaults = {"oldest_ms": 0, "tower_time_ms": int(1000 * time.time())}
        answer = DecisionAnswer(groups=[RecordGroup(SCHEMA, pack_rows(records), inputs)], **defaults | fields)
        queries = []
        monkeypatch.setattr(decisions, "fetch_answer", lambda transport, sites, query: queries.append(query) or answer)
        result = CliRunner().invoke(create_app({}, "decisions"), ["decisions", *arguments], catch_exceptions=False)
        return result, *queries

    monkeypatch.setattr(decisions, "load_fleet_without_towers", lambda path: build_fleet())
    monkeypatch.setattr(
        decisions, "call_core", lambda fleet, credentials, call: call(type("Client", (), {"transport": None}))
    )
    with monkeypatch.context() as patch:
        patch.setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3")
        time.tzset()
        yield run_decisions
    time.tzset()


@pytest.mark.parametrize(
    ("since", "expected"),
    [
        ("2026-03-01T14:03", "2026-03-01T14:03:00.000+01:00"),
        ("2026-03-01 14:03:00", "2026-03-01T14:03:00.000+01:00"),
        ("2026-03-01t13:03z", "2026-03-01T13:03:00.000+00:00"),
        ("20260301T183300+0530", "2026-03-01T18:33:00.000+05:30"),
    ],
)
def test_times_are_local_without_an_offset_and_are_printed_as_given(run_command, since, expected):
    result, query = run_command("t-1", "--since", since, "--json")
    assert (query.since_ms, json.loads(result.stdout)[0]["time"], result.stderr) == (TIME_MS, expected, "")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["t-1", "--since=yesterday"], "expected an ISO 8601 time"),
        (["t-1", "--since=0001-01-01"], "expected an ISO 8601 time"),
        (["t-1", "--since=2026-10-25T02:30"], "twice or never"),
        (["t-1", "--until=2026-03-29T02:30"], "twice or never"),
        (["t-1", "--since=2026-03-02", "--until=2026-03-01"], "is not before"),
        (["t-1", "--csv", "--json"], "either"),
        (["T 1"], "TOWER is 'T 1'"),
        (["t-1", "--replay"], "store_inputs"),
    ],
)
def test_bad_arguments_are_explained(run_command, arguments, message):
    with pytest.raises(InputError, match=message):
        run_command(*arguments, has_inputs=False)


def test_names_stay_text_and_integers_stay_exact(run_command):
    table = run_command("t-1")[0].stdout
    assert len(table.splitlines()) == 3 and "\x1b" not in table
    rows = list(csv.DictReader(io.StringIO(run_command("t-1", "--csv")[0].stdout_bytes.decode("utf-8-sig"))))
    assert [row["action_name"] for row in rows] == [f"'{CLASS_NAMES[0]}", CLASS_NAMES[1]]
    assert (rows[0]["input.=x.@rsrp"], rows[0]["input.cell_id.0"]) == ("-90.5", str(2**60 + 1))
    record = json.loads(run_command("t-1", "--json")[0].stdout)[0]
    assert (record["action_name"], record["inputs"]) == (CLASS_NAMES[0], {"=x": [-90.5], "cell_id": 2**60 + 1})


def test_notes_say_what_is_missing(run_command):
    dropped = DecisionCounts(TIME_MS, TIME_MS + 5000, {"ordinary": 9000, "rare_action": 1, "crash": 0})
    fields = {
        "dropped": dropped,
        "oldest_ms": TIME_MS,
        "next_ms": TIME_MS + 1,
        "tower_time_ms": 0,
        "problem": "full\x1b",
    }
    result, _ = run_command("t-1", "--since=2026-03-01", "--json", **fields)
    assert len(json.loads(result.stdout)) == 2 and "\x1b" not in result.stderr
    for text in (
        "dropped 9,001 decisions from 2026-03-01T14:03:00.000+01:00 to 2026-03-01T14:03:05.000+01:00: 9,000 ordinary",
        "begins at 2026-03-01T14:03",
        "continue with --since 2026-03-01T14:03:00.001+01:00",
        "the tower's clock",
        "note: full",
        "crashed after 2026-03-01T14:03",
    ):
        assert text in result.stderr
    assert "2 decisions have this request ID" in run_command("t-1", "--id=7")[0].stderr


def test_printed_options_continue_within_a_millisecond(run_command):
    result, _ = run_command("t-1", "--since=2026-03-01", next_ms=TIME_MS, next_skip_count=2)
    _, query = run_command("t-1", *result.stderr.partition("continue with ")[2].splitlines()[0].split())
    assert (query.since_ms, query.skip_count) == (TIME_MS, 2)
    with pytest.raises(InputError, match="--skip needs the --since"):
        run_command("t-1", "--skip=2")


def test_until_includes_the_earlier_decisions_of_its_millisecond(run_command):
    limits_ms = [run_command("t-1", f"--until=2026-03-01T14:03:00.{digits}")[1].until_ms for digits in ("001", "0014")]
    assert limits_ms == [TIME_MS + 1, TIME_MS + 2]


def test_damaged_index_has_a_note(run_command):
    result, _ = run_command("t-1", dropped=DecisionCounts(TIME_MS, TIME_MS + 1, {"damaged": 0}))
    assert "an index file is damaged" in result.stderr
