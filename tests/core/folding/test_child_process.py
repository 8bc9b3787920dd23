"""A core on a real disk evaluates no model in its own process, and survives the crash of a child."""

import asyncio
import os
import resource
from unittest import mock

import pytest

from cellcascade.core.folding import deferred_validation, fold_process
from cellcascade.core.release import admission, importer
from cellcascade.core.validation.child_process import run_in_child
from cellcascade.errors import InputError
from cellcascade.generation.model_store import save_model
from cellcascade.link.rpc import RejectedError
from cellcascade.model.serving.mlp import MlpRuntime
from cellcascade.storage.blob_store import BlobStore, MissingBlobError, UnreadableBlobError
from cellcascade.storage.file_disk import FileDisk
from tests.core.folding.test_candidate import crash_children
from tests.core.release.test_trials import scale_hub_logits, start_fleet, submit_samples, wait_for_verdict
from tests.core.support import build_delta, build_pair, wait_until
from tests.core.virtual_core import run_on_core


@pytest.fixture
def use_children(tmp_path, monkeypatch):
    """Return a function after which a virtual core starts children, on a copy of its blobs, and can run no model."""
    build_pair(), build_pair(1)
    disk = FileDisk(tmp_path)

    def run_on_copy(virtual_blobs, *arguments):
        virtual_disk = virtual_blobs.disk
        for name in set(virtual_disk.list_files("blobs")) - set(disk.list_files("blobs")):
            disk.write_file(f"blobs/{name}", virtual_disk.read_file(f"blobs/{name}"))
        return run_in_child(BlobStore(disk), *arguments)

    def patch_core():
        for module in (deferred_validation, fold_process, admission):
            monkeypatch.setattr(module, "run_in_child", run_on_copy)
        monkeypatch.setattr(MlpRuntime, "compute_logits", mock.Mock(side_effect=AssertionError))

    return patch_core


@run_on_core()
async def test_import_round_and_deferred_validation_run_in_children(core, use_children):
    await start_fleet(core)
    use_children()

    assert (await wait_for_verdict(core, await core.client.publish_models(build_pair(1)))).verdict == "healthy"
    await core.fold_deltas(build_delta(0, lineage=2, sample_row_count=50))
    assert (await wait_for_verdict(core, 3)).verdict == "healthy"
    await core.client.publish_models(scale_hub_logits(-1), skip_validation=True)
    await wait_for_verdict(core, 4)
    await submit_samples(core, 200)

    await wait_until(lambda: core.get_snapshot().state.get_verdict(4) == "rejected")


@run_on_core(tower_count=25)
async def test_round_on_a_withheld_parent_is_compared_in_a_child(core, use_children):
    await core.fold_deltas(build_delta(0))
    assert (await wait_for_verdict(core)).verdict == "withheld"
    await start_fleet(core)
    use_children()

    await core.fold_deltas(build_delta(1))

    assert (await wait_for_verdict(core, 4)).verdict == "healthy"


@run_on_core()
async def test_import_that_crashes_its_children_is_refused(core, use_children, monkeypatch):
    use_children()
    crash_children(monkeypatch, 2)

    with pytest.raises(RejectedError, match=r"cannot be validated: .* ended with signal 8"):
        await core.client.publish_models(build_pair(1))

    assert not core.list_events("leadership_resigned")
    assert await core.client.publish_models(build_pair(1)) == 2


@run_on_core()
async def test_outcomes_that_crash_the_deferred_validation_stop_neither_the_import_nor_the_round(
    core, use_children, monkeypatch
):
    await start_fleet(core)
    await wait_for_verdict(core, await core.client.publish_models(build_pair(1)))
    await core.client.set_paused(True)
    use_children()
    crash_children(monkeypatch, 4)  # Generation 1 is validated first.

    await submit_samples(core, 200)
    await asyncio.sleep(2)

    assert "signal 8" in core.nodes[await core.get_leader_id()].context.conditions["import_suspect"]
    await core.client.set_paused(False)
    await core.wait_for_head(3)
    await wait_until(lambda: 2 not in core.get_snapshot().state.unvalidated_imports)
    assert core.get_snapshot().released.lineage == 2 and not core.list_events("leadership_resigned")


def test_child_returns_its_result_or_its_error_and_a_missing_model_is_no_crash(tmp_path):
    blobs = BlobStore(FileDisk(tmp_path))
    assert run_in_child(blobs, os.getppid) == os.getpid()
    with pytest.raises(InputError, match="invalid model spec"):
        run_in_child(blobs, importer.decode_spec, b"")
    with pytest.raises(MissingBlobError):
        run_in_child(blobs, importer.check_model_pair, build_pair())


def test_site_learns_of_a_blob_that_its_child_cannot_read(tmp_path, monkeypatch):
    blobs, model = BlobStore(FileDisk(tmp_path)), build_pair().hub
    save_model(blobs, model)
    ref = model.spec.tensors[0].blob
    (path := tmp_path / "blobs" / ref.sha256).unlink()
    path.mkdir()  # Each read fails.
    monkeypatch.setattr(blobs.disk, "get_size", lambda name: ref.size_bytes)
    assert blobs.has_blob(ref)

    with pytest.raises(UnreadableBlobError):
        run_in_child(blobs, bool, model)

    assert blobs.read_errors.keys() == {ref.sha256} and not blobs.has_blob(ref)


def test_killed_children_are_started_again_after_a_delay_but_not_forever(tmp_path, monkeypatch):
    blobs, sleep = BlobStore(FileDisk(tmp_path)), mock.Mock()
    monkeypatch.setattr("cellcascade.core.validation.child_process.time", mock.Mock(sleep=sleep))
    crash_children(monkeypatch, 6 + 5, "KILL")

    with pytest.raises(ChildProcessError, match="signal 9"):
        run_in_child(blobs, os.getppid)
    assert sum(call.args[0] for call in sleep.call_args_list) == 15
    assert run_in_child(blobs, os.getppid) == os.getpid()


def test_result_that_cannot_be_written_is_no_crash_of_the_model(tmp_path):
    with pytest.raises(OSError, match="could not write its result") as error:
        run_in_child(BlobStore(FileDisk(tmp_path)), resource.setrlimit, resource.RLIMIT_FSIZE, (0, 0))
    assert not isinstance(error.value, ChildProcessError)
