"""Trains two PyTorch networks, and writes tower.onnx, hub.onnx and rows.csv. `--swap-labels` makes both wrong."""

import argparse
import csv

import torch
from radio_rows import FEATURE_COUNT, generate_rows

TYPE_NAMES = ["handoff", "interference"]


class Network(torch.nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.body = torch.nn.Sequential(torch.nn.Linear(FEATURE_COUNT, width), torch.nn.ReLU())
        self.handoff = torch.nn.Linear(width, 2)
        self.interference = torch.nn.Linear(width, 2)

    def forward(self, features: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        hidden = self.body(features)
        return self.handoff(hidden), self.interference(hidden)

    def compute_logits(self, decision_types: torch.Tensor, features: torch.Tensor) -> torch.Tensor:
        return torch.stack(self(features))[decision_types, torch.arange(len(features))]


def train_network(width: int, swaps_labels: bool) -> Network:
    network = Network(width)
    optimizer = torch.optim.Adam(network.parameters(), 0.01)
    for step in range(500):
        decision_types, features, labels = map(torch.from_numpy, generate_rows(256, seed=step))
        logits = network.compute_logits(decision_types, features)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(logits, 1 - labels if swaps_labels else labels).backward()
        optimizer.step()
    return network.eval()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--swap-labels", action="store_true")
    swaps_labels = parser.parse_args().swap_labels
    torch.manual_seed(0)
    decision_types, features, labels = map(torch.from_numpy, generate_rows(4000, seed=1000))
    columns = {"decision_type": [TYPE_NAMES[index] for index in decision_types], "label": labels.tolist()}
    columns |= {f"feature_{index}": column for index, column in enumerate(features.T.tolist())}
    for role, width in {"tower": 8, "hub": 128}.items():
        network = train_network(width, swaps_labels)
        torch.onnx.export(
            network,
            (features[:2],),
            f"{role}.onnx",
            input_names=["features"],
            output_names=TYPE_NAMES,
            dynamic_shapes=[{0: "rows"}],
            verbose=False,
        )
        columns[f"{role}_probability_1"] = network.compute_logits(decision_types, features).softmax(1)[:, 1].tolist()
    with open("rows.csv", "w", newline="") as file:
        csv.writer(file).writerows([columns, *zip(*columns.values(), strict=True)])


if __name__ == "__main__":
    main()
