"""Known limits of a tower whose disk refuses writes."""

import asyncio
import errno

import pytest

from tests.generation.sync_cluster import MACHINE_IDS, MODEL_BYTES, run_on_cluster
from tests.tower.generations.test_full_disk import (
    RollbackNotActivatedError,
    evict_previous_model,
    miss_rollback,
)


class RepeatedWriteError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RepeatedWriteError, reason="the free space does not show the quota")
def test_active_model_is_not_written_repeatedly_under_a_quota():
    async def run_scenario(cluster):
        await evict_previous_model(cluster)
        disk, sizes = cluster.nodes["tower-0"].disk, []
        disk.is_full, write_file = False, disk.write_file

        def write_within_quota(name, data):
            if sum(map(len, disk.files.values())) + len(data) > 0.9 * MODEL_BYTES:
                sizes.append(len(data))
                raise OSError(errno.EDQUOT, "Disk quota exceeded")
            write_file(name, data)

        def refuse_append(name, data):
            raise OSError(errno.EDQUOT, "Disk quota exceeded")

        disk.write_file, disk.append_file = write_within_quota, refuse_append
        await cluster.wait_for_towers(cluster.core.roll_back(1), 5, ["tower-0"])
        await cluster.wait_for_towers(cluster.core.publish_import(), 120, ["tower-1"])
        sizes.clear()
        await asyncio.sleep(60)
        if sum(sizes) > 5 * MODEL_BYTES:
            raise RepeatedWriteError(f"the tower tried to write {sum(sizes) / MODEL_BYTES:.0f} models in 60 s")

    run_on_cluster(run_scenario)


@pytest.mark.xfail(strict=True, raises=RollbackNotActivatedError, reason="the hub does not load the rollback again")
def test_missed_rollback_is_activated_after_the_hub_has_unloaded_it():
    async def run_scenario(cluster):
        await miss_rollback(cluster)
        await cluster.advance_generations(8, ["tower-1"])
        assert not any(3 in cluster.loaded[machine_id] for machine_id in MACHINE_IDS)
        cluster.heal_partitions()
        await asyncio.sleep(60)
        if cluster.active["tower-0"] != 3:
            raise RollbackNotActivatedError(f"expected generation 3; the tower runs {cluster.active['tower-0']}")

    run_on_cluster(run_scenario)
