"""The import of the chaos scenario is valid even if faults delay it into the drift, during which no round commits."""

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


def test_import_is_valid_before_the_drift_and_one_that_partly_follows_the_drift_would_not_be(tmp_path):
    first, imported = create_pair(tmp_path, {}), create_pair(tmp_path, PUBLISH.model)
    mixed, adapted = (create_pair(tmp_path, {"seed": 2, "drifted_row_share": share}) for share in (0.33, 0.5))

    assert not (PUBLISH.skip_validation or PUBLISH.skip_canary)
    assert PUBLISH.at_s < SCENARIO.phases[0].duration_s and not SCENARIO.phases[0].drift
    assert validate_on_recent_rows(imported, first, drift=0)
    assert validate_on_recent_rows(imported, first, drift=1)
    with pytest.raises(InputError, match="max_import_loss_increase"):
        validate_on_recent_rows(first, adapted, drift=1)
    with pytest.raises(InputError, match="actions cost"):
        validate_on_recent_rows(mixed, adapted, drift=1)
