"""A `hub_trainer` plug-in that blocks or ends its process costs only the hub model's update."""

import dataclasses

import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding import hub_training
from cellcascade.core.folding.fold_process import fold_batches
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.generation.model_store import save_model
from cellcascade.model.format.files import read_model, write_model_pair
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.core.folding.test_candidate import sum_contents, train_contents
from tests.core.folding.test_hub_training import train_with_clock
from tests.model.synthetic import get_trained_pair

PLUGIN_SOURCE = """
import atexit, os, signal, sys, threading

def exit_process(*arguments):
    raise SystemExit("no licence")

def exit_with_status_0(*arguments):
    os._exit(0)

def exit_with_io_error(*arguments):
    sys.exit(os.EX_IOERR)

def register_cleanup(*arguments):
    atexit.register(print, "workers stopped")
    yield

def block_forever(*arguments):
    assert 120 <= signal.alarm(1) <= 121  # The test shortens the time limit.
    threading.Event().wait()

def leave_thread(*arguments):
    threading.Thread(target=threading.Event().wait).start()
    print("thread started")
    raise ValueError("no device")
"""


def fold_with_plugin(tmp_path, monkeypatch, name):
    """Return the parent's tower model and the candidate."""
    monkeypatch.delenv("PYTHONUNBUFFERED", raising=False)
    (tmp_path / "faulty_trainer.py").write_text(PLUGIN_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    tower, hub = (read_model([str(path)]).model for path in write_model_pair(get_trained_pair(), tmp_path, "onnx"))
    pair, blobs = dataclasses.replace(get_trained_pair(), tower=tower, hub=hub), BlobStore(FileDisk(tmp_path / "data"))
    for model in (tower, hub):
        save_model(blobs, model)
    settings = LearningSettings(hub_trainer=f"faulty_trainer:{name}", max_hub_training_s=1)
    return tower, fold_batches(blobs, pair, None, sum_contents(pair, train_contents(pair, 1)), None, settings, 1)


@pytest.mark.parametrize(
    ("name", "expected_error"),
    [
        ("exit_process", "exit status 1"),
        ("exit_with_status_0", "exit status 0"),
        ("exit_with_io_error", "exit status 1"),
        ("block_forever", "exceeded its time limit"),
        ("leave_thread", "no device"),
    ],
)
def test_round_is_accepted_without_the_update_of_a_faulty_plugin(tmp_path, monkeypatch, capfd, name, expected_error):
    tower, candidate = fold_with_plugin(tmp_path, monkeypatch, name)

    assert (candidate.rejection, candidate.hub_patch) == (None, None) and expected_error in candidate.hub_error
    assert candidate.pair.tower.spec != tower.spec and decode_state(candidate.state).rounds
    assert ("thread started" in capfd.readouterr().out) == (name == "leave_thread")


def test_exit_handlers_of_a_plugin_run(tmp_path, monkeypatch, capfd):
    _, candidate = fold_with_plugin(tmp_path, monkeypatch, "register_cleanup")

    assert candidate.hub_error is None and "workers stopped" in capfd.readouterr().out


def test_slow_plugin_gets_no_batch_that_would_exceed_the_alarm(tmp_path, monkeypatch):
    hub = read_model([str(write_model_pair(get_trained_pair(), tmp_path, "onnx")[1])]).model
    settings = LearningSettings(hub_trainer="cellcascade:unused", max_hub_training_s=1)
    monkeypatch.setattr(hub_training, "select_trainer", lambda *_: lambda model, parameters, batches, rate: batches)

    _, row_count = train_with_clock(monkeypatch, dataclasses.replace(get_trained_pair(), hub=hub), settings)

    assert 16 <= row_count / settings.batch_rows < 120  # Each step takes one second.
