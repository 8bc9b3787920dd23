"""A surge, an outage or discarded labels reject no healthy import, and excuse no faulty one."""

import asyncio

import msgspec
import pytest

from cellcascade.core.validation.model_checks import validate_served_import
from cellcascade.core.validation.recent_rows import LearningState
from cellcascade.delta.sample import Sample, SampleOrigin, encode_sample
from cellcascade.errors import InputError
from cellcascade.generation.operator_messages import RolloutPlan
from tests.core.release.scripted_fleet import Behavior
from tests.core.release.test_part_sources import mix_pair
from tests.core.release.test_trials import HEALTHY, SLOWER_LOAD, WEAK, scale_hub_logits, start_fleet
from tests.core.release.test_waves import wait_for_hold
from tests.core.support import MACHINE_IDS, SITE_IDS, build_fleet, build_pair, build_rows, wait_until
from tests.core.virtual_core import run_on_core

HELD_ON_ALL = RolloutPlan("id=*", is_held=True)
UNREACHABLE = Behavior(fallback="hub_unreachable", fallback_share=1, miss_cause="hub_unreachable")


async def apply_behavior(fleet, behavior, duration_s):
    fleet.get_behavior = lambda tower_id, content: behavior
    await asyncio.sleep(duration_s)


def get_verdict(core):
    return core.get_snapshot().state.get_verdict(2)


@pytest.mark.parametrize(
    ("behavior", "time_percent", "expected"),
    [
        (Behavior(2000, shed_share=0.6), 100, "in_trial"),
        (Behavior(2000, shed_share=0.6), 0, "in_trial"),
        (Behavior(2000, shed_share=0.6), 200, "in_trial"),  # The baseline would shed too.
        (Behavior(2000, shed_share=0.6), 400, "rejected"),
        (Behavior(2000, shed_share=0.95), 0, "rejected"),  # It computes half of the usual load.
        (Behavior(2000, error="overloaded", error_share=0.85), 100, "in_trial"),
        (Behavior(2000, fallback_share=0.6, miss_cause="hub_queue"), 100, "in_trial"),
        (Behavior(2000, fallback_share=0.98, miss_cause="hub_queue"), 100, "rejected"),
        (Behavior(2000, fallback="hub_error", fallback_share=0.5), 100, "rejected"),
        (Behavior(2000, low_confidence_share=0.05, error_share=0.1), 100, "rejected"),
    ],
)
@run_on_core()
async def test_surge_rejects_only_a_model_that_is_too_slow(core, behavior, time_percent, expected):
    fleet = await start_fleet(core)
    fleet.get_report_changes = lambda tower_id, content: {"replayed_time_percent": time_percent}
    await core.client.publish_models(build_pair(1), plan=HELD_ON_ALL)
    await wait_for_hold(core)

    await apply_behavior(fleet, behavior, 30)
    await apply_behavior(fleet, HEALTHY, 6)

    assert get_verdict(core) == expected


@run_on_core()
async def test_surge_does_not_excuse_a_hub_model_that_has_measured_slower(core):
    fleet = await start_fleet(core, new_load=SLOWER_LOAD)
    await core.client.publish_models(build_pair(1), plan=HELD_ON_ALL)
    await wait_for_hold(core)
    await apply_behavior(fleet, Behavior(2000, fallback_share=0.6, miss_cause="hub_queue"), 30)
    assert get_verdict(core) == "rejected"


@pytest.mark.parametrize(("duration_s", "expected"), [(0.5, "in_trial"), (10, "rejected")])
@run_on_core()
async def test_only_lasting_misses_count_after_a_surge(core, duration_s, expected):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1), plan=HELD_ON_ALL)
    await wait_for_hold(core)
    for behavior, time_s in (
        (Behavior(2000, shed_share=0.6), 20),
        (HEALTHY, 10),
        (Behavior(shed_share=0.5), duration_s),
    ):
        await apply_behavior(fleet, behavior, time_s)
    await apply_behavior(fleet, HEALTHY, 6)
    assert get_verdict(core) == expected


@pytest.mark.parametrize("behavior", [Behavior(shed_share=0.5), Behavior(log_loss=2)])
@run_on_core()
async def test_unchanged_tower_model_fails_no_check_of_the_tower_model(core, behavior):
    await start_fleet(core, behavior)
    await core.client.publish_models(mix_pair(0, 1))
    await wait_until(lambda: get_verdict(core) != "in_trial")
    assert get_verdict(core) == "healthy"


@pytest.mark.parametrize(("later", "expected"), [(HEALTHY, "healthy"), (UNREACHABLE, "rejected"), (WEAK, "rejected")])
@run_on_core()
async def test_outages_of_the_hub_decide_no_trial(core, later, expected):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1))
    await wait_until(lambda: fleet.towers_by_generation[2])
    await asyncio.sleep(2)
    for duration_s in (60, 15):
        fleet.disconnected_ids = set(MACHINE_IDS)
        await apply_behavior(fleet, UNREACHABLE, duration_s)
        fleet.disconnected_ids = set()
        await apply_behavior(fleet, HEALTHY, 2)
    assert get_verdict(core) == "in_trial"

    fleet.get_report_changes = lambda tower_id, content: {"replayed_low_confidence_increase": 90 * (later is WEAK)}
    fleet.get_behavior = lambda tower_id, content: Behavior(4000, 0.4) if later is WEAK else later

    await wait_until(lambda: get_verdict(core) != "in_trial")
    assert get_verdict(core) == expected


@pytest.mark.parametrize(
    ("import_number", "first_generation", "is_rejected"),
    [(6, 4, False), (6, 5, False), (6, 6, True), (3, 4, False), (3, 5, True)],
)
def test_deferred_validation_ignores_the_samples_that_a_rollback_has_discarded(
    import_number, first_generation, is_rejected
):
    pair, state = scale_hub_logits(-1), msgspec.msgpack.encode(LearningState(rollback_generation=5))
    samples = [
        encode_sample(Sample(SampleOrigin(f"t{seed}", 300, first_generation), build_rows(300, seed)), None)
        for seed in range(3)
    ]
    arguments = pair, import_number, state, samples, build_fleet().learning, 3
    if is_rejected:
        with pytest.raises(InputError, match="the hub model is wrong"):
            validate_served_import(*arguments)
    else:
        assert not validate_served_import(*arguments).is_valid


@pytest.mark.parametrize(
    ("others", "expected"), [(HEALTHY, "rejected"), (Behavior(2000), "in_trial"), (WEAK, "in_trial")]
)
@run_on_core(tower_count=6)
async def test_surge_or_avalanche_outside_the_wave_explains_the_queue_of_their_hub(core, others, expected):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1), plan=RolloutPlan("id=t0,t1", is_held=True))
    await wait_for_hold(core)
    queued = Behavior(fallback_share=0.5, miss_cause="hub_queue")

    fleet.get_behavior = lambda tower_id, content: queued if content == 2 else others

    await asyncio.sleep(60)
    assert get_verdict(core) == expected


@pytest.mark.parametrize(
    ("requests_per_s", "miss_cause", "expected"),
    [(2000, "link_capacity", "in_trial"), (2000, "other", "rejected"), (200, "link_capacity", "rejected")],
)
@run_on_core()
async def test_surge_on_the_links_rejects_no_slower_hub_model(core, requests_per_s, miss_cause, expected):
    fleet = await start_fleet(core, new_load=SLOWER_LOAD)
    await core.client.publish_models(build_pair(1), plan=HELD_ON_ALL)
    await wait_for_hold(core)
    await apply_behavior(fleet, Behavior(requests_per_s, fallback_share=0.6, miss_cause=miss_cause), 30)
    assert get_verdict(core) == expected


@pytest.mark.parametrize("starts_wave", [False, True])
@pytest.mark.parametrize(
    ("behavior", "expected"),
    [
        (Behavior(2000, shed_share=0.6), "in_trial"),
        (Behavior(2000, fallback_share=0.6, miss_cause="hub_queue"), "in_trial"),
        (Behavior(shed_share=0.6), "rejected"),
    ],
)
@run_on_core(tower_count=5)
async def test_sites_that_restart_still_know_the_usual_load(core, behavior, expected, starts_wave):
    fleet = await start_fleet(core)
    await core.client.publish_models(build_pair(1), plan=RolloutPlan("id=t0,t1,t2", is_held=True))
    await wait_for_hold(core)
    if starts_wave:
        await core.client.promote_import("id=t3,t4")
        await wait_for_hold(core)
    fleet.get_behavior = lambda tower_id, content: behavior

    for site_id in SITE_IDS:
        core.nodes[site_id].restart()

    await asyncio.sleep(60)
    assert get_verdict(core) == expected
