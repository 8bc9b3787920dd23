"""`promote`, and the options with which `publish` starts a rollout."""

import functools
import sys
from typing import Annotated

import typer

from cellcascade.cli.options import (
    DEFAULT_FLEET_PATH,
    CredentialsOption,
    FleetOption,
    JsonOption,
    call_core,
    print_result,
)
from cellcascade.config.fleet import Fleet
from cellcascade.config.labels import select_towers
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import RolloutPlan

_WAVE_WAIT_TEXT = "Waiting for the current stage to pass. An interrupt leaves it as it is."
_SHADOW_WAIT_TEXT = "Waiting for the commit. It continues after an interrupt; `cellcascade rollback --shadow` stops it."


def promote_import(
    selector: Annotated[
        str | None, typer.Argument(help="The towers of the next wave, such as region=east.", show_default="all towers")
    ] = None,
    hold: Annotated[bool, typer.Option("--hold", help="Stop after the canaries. A selector always stops.")] = False,
    fleet: FleetOption = DEFAULT_FLEET_PATH,
    credentials: CredentialsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Release a held import to more towers once its last wave has passed, or start the trial of a shadow run."""
    if selector is not None and not selector.strip():  # An unset shell variable must not release to all towers.
        raise InputError("the selector is empty; omit it to release to all towers")

    @functools.cache
    def report_wait(is_shadow: bool) -> None:
        print(_SHADOW_WAIT_TEXT if is_shadow else _WAVE_WAIT_TEXT, file=sys.stderr, flush=True)

    number = call_core(
        fleet, credentials, lambda client: client.promote_import(selector or "", is_held=hold, on_wait=report_wait)
    )
    plan = RolloutPlan(selector or "", is_held=True) if selector or hold else None
    text = f"Promoted generation {number}{f' to {selector}' if selector else ''}.\n{describe_next_step(plan)}"
    print_result(as_json, {"generation": number, "selector": selector, "is_held": plan is not None}, text)


def build_rollout_plan(
    fleet: Fleet, canary: str | None, shadow: str | None, *, is_held: bool, skip_canary: bool
) -> RolloutPlan | None:
    """Check the options of `publish` before the models are loaded. The core resolves the selector itself."""
    if shadow is not None and (canary is not None or is_held):
        raise InputError("--shadow excludes --canary and --hold; `promote SELECTOR` starts the first wave afterwards")
    selector = canary if shadow is None else shadow
    if selector is None and not is_held:
        return None
    if skip_canary:
        raise InputError("--skip-canary excludes --canary, --hold and --shadow")
    if selector is not None:
        select_towers(fleet.towers, selector)
    return RolloutPlan(selector or "", is_held, is_shadow=shadow is not None)


def describe_next_step(plan: RolloutPlan | None) -> str:
    if plan and plan.is_shadow:
        return (
            "It answers no client; `cellcascade status` shows its scores, and `cellcascade promote` starts its trial."
        )
    hold_text = " It is then held, and learning waits, until `cellcascade promote`." if plan and plan.is_held else ""
    return f"It is in its trial now; `cellcascade status` shows the verdict.{hold_text}"
