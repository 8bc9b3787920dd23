"""The import of the chaos scenario is valid whether the core's recent rows precede the drift or follow it."""

from pathlib import Path

import msgspec
import pytest

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.config.learning import LearningSettings
from cellcascade.core.validation.model_checks import validate_import
from cellcascade.core.validation.recent_rows import LearningState, weight_equally
from cellcascade.errors import InputError
from cellcascade.lab.faults.specs import Publish
from cellcascade.lab.scenario.file import load_scenario, override_section
from cellcascade.lab.workload.models import load_pair, train_pair

SCENARIO = load_scenario(Path(__file__).parents[3] / "scenarios" / "chaos.toml")
(PUBLISH,) = (action for action in SCENARIO.actions if isinstance(action, Publish))
WORKLOAD = RadioSimulator()


def create_pair(directory, changes):
    settings = override_section(SCENARIO.model, changes | {"hub_hidden_widths": [32], "hub_table_mb": 0})
    return load_pair(directory, train_pair(directory, settings, WORKLOAD, 2))


def validate_on_recent_rows(pair, current, drift):
    state = LearningState()
    state.add_round(1, weight_equally(WORKLOAD.draw_evaluation_rows(4000, 0, drift=drift)), current, 4000)
    return validate_import(pair, current, msgspec.msgpack.encode(state), LearningSettings())


def test_import_passes_before_and_after_the_drift_and_one_without_drifted_rows_does_not(tmp_path):
    first, imported = create_pair(tmp_path, {}), create_pair(tmp_path, PUBLISH.model)
    adapted = create_pair(tmp_path, {"seed": 2, "drifted_row_share": 0.5})  # Better than four learned rounds.

    assert not (PUBLISH.skip_validation or PUBLISH.skip_canary)
    assert validate_on_recent_rows(imported, first, drift=0)
    assert validate_on_recent_rows(imported, adapted, drift=1)
    with pytest.raises(InputError, match="max_import_loss_increase"):
        validate_on_recent_rows(first, adapted, drift=1)
