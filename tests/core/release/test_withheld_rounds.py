from cellcascade.core.policy.state import RECENT_RECORD_COUNT
from tests.core.support import build_delta
from tests.core.virtual_core import run_on_core


@run_on_core(tower_count=25, generation_period_s=4)
async def test_withheld_rounds_build_on_each_other_after_their_records_have_expired(core):
    for sequence in range(RECENT_RECORD_COUNT // 2 + 3):
        await core.fold_deltas(build_delta(sequence))
        await core.wait_for_head(3 + 2 * sequence)
        manifests = core.get_snapshot().manifests
        assert manifests[2 + 2 * sequence].tower.patch_base == manifests[max(2 * sequence, 1)].tower.spec
