"""The commands that inspect and control generations, and `delta show`."""

from datetime import UTC, datetime
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from cellcascade.cli.comparison import format_figure
from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.cli.tables import format_fields, format_share, format_table
from cellcascade.delta.records import parse_delta_id
from cellcascade.errors import InputError
from cellcascade.generation.history import SCORED_MODELS
from cellcascade.generation.manifest import Release
from cellcascade.generation.operator_messages import (
    LIST_GENERATIONS,
    GenerationInfo,
    GenerationQuery,
)
from cellcascade.generation.recovery_record import RecoveryRecord

if TYPE_CHECKING:
    from cellcascade.admin.core_client import CoreClient

GenerationArgument = Annotated[int, typer.Argument(min=1, max=2**53)]
delta_app = typer.Typer(help="Trace the deltas that towers send.", no_args_is_help=True)


def list_generations(
    limit: Annotated[int, typer.Option(min=1, max=2**53, help="Number of generations.")] = 20,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the newest generations, with their verdicts, and each against its parent on the same rows."""

    rows = call_core(fleet, credentials, lambda client: fetch_generation_rows(client, limit))
    print_result(as_json, rows, _format_generations(rows))


async def fetch_generation_rows(client: "CoreClient", limit: int) -> list[dict[str, object]]:
    """Return the newest generations, with the stages of one release that lists none above them."""
    while True:
        generations, release = await client.list_generations(limit), (await client.get_current_status()).release
        if release is None:
            return []
        if generations and generations[0].manifest.number >= release.head:
            return [_describe_generation(generation, release) for generation in generations]


def roll_back_generation(
    to: Annotated[
        int | None, typer.Option(min=1, max=2**53, help="Generation to restore.", show_default="the newest healthy one")
    ] = None,
    shadow: Annotated[bool, typer.Option("--shadow", help="Only end the shadow run.")] = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Release an earlier generation's models to all towers, as a new generation."""
    if shadow:
        if to:
            raise InputError("--shadow restores no generation, so it excludes --to")
        call_core(fleet, credentials, lambda client: client.end_shadow_run())
        print_result(as_json, {"shadow": None}, "The shadow run has ended. The towers keep their generation.")
        return
    result, text = call_core(fleet, credentials, lambda client: restore_generation(client, to))
    print_result(as_json, result, text)


async def restore_generation(client: "CoreClient", to: int | None) -> tuple[dict[str, int | None], str]:
    """Roll back, and return the result as JSON fields and as text. Both name any known fault of the restored models."""
    number = await client.roll_back(to)
    restores = (await client.call_leader(LIST_GENERATIONS, GenerationQuery(number, 1))).generations[0].manifest.restores
    release = (await client.get_current_status()).release
    recovery = release.recovery if release and release.recovery else RecoveryRecord()
    suspect, failed = dict(recovery.suspect_ancestors).get(number), dict(recovery.failed_ancestors).get(number)
    text = f"Released generation {number}, which restores generation {restores}."
    if suspect:
        text += f"\nIt is suspect: the outcomes of one tower contradict the models of import {suspect}."
    if failed:
        text += f"\nIt copies or descends from generation {failed}, which failed."
    if causes := list(filter(None, (suspect, failed))):
        text += f"\nTo replace those models, publish others, or use --to with a generation before {min(causes)}."
    return {"generation": number, "restores": restores, "suspect_ancestor": suspect, "failed_ancestor": failed}, text


def pause_releases(
    fleet: FleetOption = DEFAULT_FLEET_PATH, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Stop releasing learned generations. Decisions continue, and a rollback still works."""
    call_core(fleet, credentials, lambda client: client.set_paused(True))
    print_result(as_json, {"paused": True}, "Releases are paused.")


def resume_releases(
    fleet: FleetOption = DEFAULT_FLEET_PATH, credentials: CredentialsOption = None, as_json: JsonOption = False
) -> None:
    """Continue releasing generations after a pause."""
    call_core(fleet, credentials, lambda client: client.set_paused(False))
    print_result(as_json, {"paused": False}, "Releases are resumed.")


def pin_generation(
    generation: GenerationArgument,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Keep a generation's models in the core, so that `rollback --to` and `export` can always use it."""
    call_core(fleet, credentials, lambda client: client.set_pinned(generation, True))
    print_result(as_json, {"generation": generation, "pinned": True}, f"Generation {generation} is pinned.")


def unpin_generation(
    generation: GenerationArgument,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Let the core delete a pinned generation's models when they are no longer recent."""
    call_core(fleet, credentials, lambda client: client.set_pinned(generation, False))
    print_result(as_json, {"generation": generation, "pinned": False}, f"Generation {generation} is not pinned.")


@delta_app.command("show")
def show_delta(
    delta_id: Annotated[str, typer.Argument(help="TOWER.BOOT_ID.SEQUENCE, from a tower's delta_sealed log event.")],
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show where a delta was saved, and which generation folded it or why it was refused."""
    parsed_id = parse_delta_id(delta_id)
    report = call_core(fleet, credentials, lambda client: client.look_up_delta(parsed_id))
    fields = {
        "id": delta_id,
        "state": report.state,
        "generation": report.generation,
        "reason": report.reason,
        "saved_on": report.machine_ids,
        "weight": report.entry.weight if report.entry else None,
        "sha256": report.entry.sha256 if report.entry else None,
    }
    print_result(as_json, fields, format_fields(fields | {"saved_on": ", ".join(report.machine_ids)}))


def _describe_generation(generation: GenerationInfo, release: Release) -> dict[str, object]:
    manifest, record = generation.manifest, generation.record
    stages = {release.rollback_target: "rollback_target", release.canary: "canary", release.released: "released"}
    qualities = record.summarize_quality() if record else dict.fromkeys(SCORED_MODELS)
    return {
        "number": manifest.number,
        "kind": manifest.kind,
        "label": manifest.provenance.label or None,
        "stage": stages.get(manifest.number, "unreleased" if manifest.number > release.released else None),
        "restores": manifest.restores,
        "delta_count": generation.delta_count,
        "tower_patch_bytes": manifest.tower.patch.size_bytes if manifest.tower.patch else None,
        "retained": generation.retained,
        "content_hash": manifest.content_hash,
        "lineage": manifest.lineage,
        "pinned": manifest.number in release.pinned,
        "time": record and datetime.fromtimestamp(record.timestamp_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ"),
        "cause": record and record.cause,
        "verdict": record and record.verdict,
        "reason": record and record.reason,
        "waves": [msgspec.structs.asdict(wave) for wave in record.waves] if record else [],
        "comparison": record and record.comparison and record.comparison.describe_fields(),
        **{f"{model}_quality": quality for model, quality in qualities.items()},
    }


def _format_generations(rows: list[dict[str, Any]]) -> str:
    """Return a table of the generations, a table of their comparisons, and the reason of each bad verdict."""
    columns = ("number", "kind", "stage", "restores", "delta_count", "tower_patch_bytes")
    generations = [
        {name: row[name] for name in columns}
        | {"retained": "pinned" if row["pinned"] else row["retained"], "content_hash": str(row["content_hash"])[:12]}
        | {"verdict": row["verdict"], "time": row["time"], "label": row["label"]}
        for row in rows
    ]
    comparisons = [
        {"number": row["number"], "against": comparison["reference"]} | _format_changes(item)
        for row in rows
        if (comparison := row["comparison"])
        for item in comparison["types"]
    ]
    reasons = [
        f"Generation {row['number']} is {row['verdict']}: {row['reason']}"
        for row in rows
        if row["verdict"] in ("rejected", "unhealthy", "withheld")
    ]
    sections = format_table(generations), format_table(comparisons) if comparisons else "", "\n".join(reasons)
    return "\n\n".join(filter(None, sections))


def _format_changes(item: dict[str, Any]) -> dict[str, object]:
    fields = {
        "type": item["decision_type"],
        "rows": item["row_count"],
        "changed": format_share(item["changed_share"], 1),
    }
    for figure in item["figures"]:
        before, after = (format_figure(figure, key, has_interval=False) for key in ("reference", "candidate"))
        fields[figure["name"]] = f"{before} -> {after}"
        fields[f"{figure['name']} change (95%)"] = f"{format_figure(figure, 'difference')} {figure['verdict']}"
    return fields
