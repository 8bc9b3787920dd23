"""The `decisions` command."""

import time
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Annotated, Literal

import typer

from cellcascade.admin.core_client import CoreClient
from cellcascade.admin.decision_records import DecisionRecord, decode_records, fetch_answer
from cellcascade.cli.decision_output import EPOCH, build_json_records, format_csv, format_records, list_notes
from cellcascade.cli.options import DEFAULT_FLEET_PATH, CredentialsOption, FleetOption, call_core, print_json
from cellcascade.cli.tables import remove_control_characters
from cellcascade.config.fleet import check_node_id, load_fleet_without_towers
from cellcascade.errors import InputError
from cellcascade.model.spec import DecisionType
from cellcascade.protocol.client import Source
from cellcascade.telemetry.decision_messages import MAX_RECORD_COUNT, MAX_TIME_MS, DecisionQuery

DEFAULT_RANGE_MS = 60_000


def show_decisions(
    tower: Annotated[str, typer.Argument(help="The tower's ID.")],
    since: Annotated[
        str | None,
        typer.Option(
            metavar="TIME",
            help="ISO 8601, such as 2026-03-01T14:03. Without an offset, it is this machine's local time.",
            show_default="a minute before --until",
        ),
    ] = None,
    until: Annotated[str | None, typer.Option(metavar="TIME", help="Excluded.", show_default="now")] = None,
    request_id: Annotated[
        int | None,
        typer.Option("--request-id", "--id", min=0, max=2**64 - 1, metavar="ID", help="Search the whole log for it."),
    ] = None,
    decision_type: Annotated[Literal["handoff", "interference"] | None, typer.Option("--type")] = None,
    source: Annotated[Literal["local", "escalated", "local_fallback"] | None, typer.Option()] = None,
    action: Annotated[str | None, typer.Option(metavar="CLASS", help="Only this action, by its name.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=MAX_RECORD_COUNT, help="Return the earliest N matches.")] = 1000,
    skip: Annotated[
        int, typer.Option(min=0, max=2**53, metavar="N", help="Leave out the first N matches at the time --since.")
    ] = 0,
    replay: Annotated[bool, typer.Option("--replay", help="Compute the records again from their inputs.")] = False,
    generation: Annotated[
        int | None, typer.Option(min=1, help="Replay with this generation.", show_default="each record's own")
    ] = None,
    has_inputs: Annotated[bool, typer.Option("--inputs/--no-inputs", help="Add stored inputs to CSV and JSON.")] = True,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print CSV.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print a JSON list of records.")] = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
) -> None:
    """Show what a tower has decided, from its decision log. Notes on missing records go to standard error."""
    check_node_id(tower, "TOWER")
    if as_csv and as_json:
        raise InputError("give either --csv or --json")
    if skip and since is None:
        raise InputError("--skip needs the --since that was printed with it")
    if action is not None and not 0 < len(action) <= 128:
        raise InputError("--action must be a class name of 1 to 128 characters")
    first, last = parse_time("--since", since), parse_time("--until", until)
    replay, has_inputs, start_s = replay or generation is not None, has_inputs and (as_csv or as_json), time.time()
    # The log truncates its times, so the limit is rounded up.
    until_ms = _convert_time(last) + (last.microsecond % 1000 > 0) if last else MAX_TIME_MS
    default_ms = -MAX_TIME_MS if request_id is not None else min(until_ms, int(1000 * start_s)) - DEFAULT_RANGE_MS
    if (since_ms := _convert_time(first) if first else default_ms) >= until_ms:
        raise InputError(f"--since {since} is not before --until {until}")
    filters = DecisionType[decision_type.upper()] if decision_type else None, Source[source.upper()] if source else None
    query = DecisionQuery(0, tower, since_ms, until_ms, request_id, *filters, action, limit, has_inputs or replay, skip)
    site_ids = load_fleet_without_towers(fleet).site_ids
    answer = call_core(fleet, credentials, lambda client: fetch_answer(client.transport, site_ids, query))
    records, zone = decode_records(answer), next((item.tzinfo for item in (first, last) if item), None)
    notes = list_notes(query, answer, records, zone, (start_s, time.time()))
    if replay and records:
        notes += _replay_records(records, generation, fleet, credentials)
    if as_json:
        print_json(build_json_records(records, zone, has_inputs))
    elif as_csv:
        typer.echo(format_csv(records, zone, has_inputs), nl=False)
    else:
        print(format_records(records, zone))
    for note in notes:
        typer.echo(f"note: {remove_control_characters(note)}", err=True)


def parse_time(option: str, text: str | None) -> datetime | None:
    """The result has no time zone if it is local time."""
    if text is None:
        return None
    try:
        value = datetime.fromisoformat(text.strip().upper())
        earlier, later = (value.replace(fold=fold).astimezone() for fold in (0, 1))
    except (ValueError, OverflowError) as error:
        raise InputError(f"{option} is {text!r}; expected an ISO 8601 time such as 2026-03-01T14:03+01:00") from error
    if earlier != later:
        raise InputError(f"{option} {text} occurs twice or never in local time; add an offset such as {earlier:%z}")
    return value


def _convert_time(value: datetime) -> int:
    return (value.astimezone(UTC) - EPOCH) // timedelta(milliseconds=1)


def _replay_records(
    records: list[DecisionRecord], generation: int | None, fleet: FleetOption, credentials: CredentialsOption
) -> list[str]:
    """Return the notes on the result."""
    from cellcascade.admin.decision_replay import DecisionReplayer

    if not (usable := [record for record in records if record.features is not None]):
        raise InputError(
            f"--replay needs inputs, and the tower has none for the {len(records):,} records. It stores them only "
            "while decision_log.store_inputs is true, and as far as the log's limits allow"
        )
    for number in sorted({generation or record.generation for record in usable}):
        pair = call_core(fleet, credentials, partial(CoreClient.fetch_models, number=number))
        DecisionReplayer(number, pair).replay_records(
            [item for item in usable if generation or item.generation == number]
        )
    is_changed = [record.replay.action_name != record.action_name for record in records if record.replay]
    notes = [f"the replay changed the action of {sum(is_changed):,} of {len(is_changed):,} records"]
    if skipped_count := len(records) - len(is_changed):
        notes.append(f"{skipped_count:,} records have no stored inputs, or the generation has no answer to them")
    return notes
