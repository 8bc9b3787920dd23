"""A `hub_trainer` plug-in that blocks or ends its process costs only the hub model's update."""

import dataclasses

import pytest

from cellcascade.config.learning import LearningSettings
from cellcascade.core.folding.fold_process import fold_batches
from cellcascade.core.validation.recent_rows import decode_state
from cellcascade.generation.model_store import save_model
from cellcascade.model.format.files import read_model, write_model_pair
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.core.folding.test_candidate import sum_contents, train_contents
from tests.model.synthetic import get_trained_pair

PLUGIN_SOURCE = """
import signal, threading

def exit_process(*arguments):
    raise SystemExit("no licence")

def block_forever(*arguments):
    assert 120 <= signal.alarm(1) <= 121  # The test shortens the time limit.
    threading.Event().wait()

def leave_thread(*arguments):
    threading.Thread(target=threading.Event().wait).start()
    raise ValueError("no device")
"""


@pytest.mark.parametrize(
    ("name", "expected_error"),
    [("exit_process", "exit status 1"), ("block_forever", "exceeded its time limit"), ("leave_thread", "no device")],
)
def test_round_is_accepted_without_the_update_of_a_faulty_plugin(tmp_path, monkeypatch, name, expected_error):
    (tmp_path / "faulty_trainer.py").write_text(PLUGIN_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    tower, hub = (read_model([str(path)]).model for path in write_model_pair(get_trained_pair(), tmp_path, "onnx"))
    pair, blobs = dataclasses.replace(get_trained_pair(), tower=tower, hub=hub), BlobStore(FileDisk(tmp_path / "data"))
    for model in (tower, hub):
        save_model(blobs, model)
    settings = LearningSettings(hub_trainer=f"faulty_trainer:{name}", max_hub_training_s=1)

    candidate = fold_batches(blobs, pair, None, sum_contents(pair, train_contents(pair, 1)), None, settings, 1)

    assert (candidate.rejection, candidate.hub_patch) == (None, None) and expected_error in candidate.hub_error
    assert candidate.pair.tower.spec != tower.spec and decode_state(candidate.state).rounds
