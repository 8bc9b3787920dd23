import numpy as np

from cellcascade.admin.training_data.radio import RadioSimulator
from cellcascade.lab.workload.dense_model import LAYER_COUNT, create_dense_model
from cellcascade.lab.workload.dense_training import train_dense_model
from cellcascade.model.serving.heads import compute_row_losses
from cellcascade.model.serving.mlp import create_mlp
from cellcascade.model.training.evaluation import compute_model_probabilities


def test_training_lowers_the_loss_through_every_hidden_layer():
    simulator = RadioSimulator()
    rows = simulator.draw_training_rows(4000, seed=0)
    model = create_dense_model(create_mlp((32, 4), simulator.heads, 0), 16, rows.features[:8], 0)
    initial, trained = (train_dense_model(model, rows, count, 0, is_tuning=False) for count in (0, 100))
    losses = [
        compute_row_losses(compute_model_probabilities(item, (), rows, False), rows.labels).mean()
        for item in (initial, trained)
    ]
    assert losses[1] < 0.5 * losses[0]
    for name in (f"block{index}.weight" for index in range(LAYER_COUNT)):
        assert np.std(trained.tensors[name] - initial.tensors[name]) > np.std(initial.tensors[name])
