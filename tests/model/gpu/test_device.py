"""CUDA reads its environment once, so the tests that need a GPU start a process."""

import os
import subprocess
import sys

import pytest

from cellcascade.model.gpu.device import build_cuda_environment, open_gpu_device

MEASURE_FLOAT32_ERROR = """
import sys, torch
from cellcascade.model.gpu.device import open_gpu_device
device = open_gpu_device(sys.argv[1])
matrix = torch.randn(1024, 1024, generator=torch.Generator().manual_seed(0))
error = (matrix.to(device) @ matrix.to(device)).cpu() - matrix.double() @ matrix.double()
print(torch.cuda.device_count(), float(error.abs().max()))
"""

READ_PRECISION = """
import torch
from cellcascade.model.gpu.device import open_gpu_device
print(torch.backends.cuda.matmul.fp32_precision)
open_gpu_device("cpu")
print(torch.backends.cuda.matmul.fp32_precision, torch.backends.cudnn.allow_tf32)
"""


def test_environment_cannot_enable_tf32():
    pytest.importorskip("torch")
    environment = os.environ | {"TORCH_ALLOW_TF32_CUBLAS_OVERRIDE": "1"}
    output = subprocess.check_output([sys.executable, "-c", READ_PRECISION], env=environment, text=True)
    assert output.split() == ["tf32", "ieee", "False"]


@pytest.mark.parametrize(
    ("device", "visible_devices", "expected"),
    [
        ("cuda", None, "0"),
        ("cuda:1", None, "1"),
        ("cuda:1", "2,GPU-ab", "GPU-ab"),
        ("cuda:2", "2,3", ""),
        ("cuda", "", ""),
    ],
)
def test_only_the_selected_gpu_stays_visible(device, visible_devices, expected):
    assert build_cuda_environment(device, visible_devices)["CUDA_VISIBLE_DEVICES"] == expected


@pytest.mark.parametrize(
    ("device", "environment"),
    [
        ("cuda", {"TORCH_ALLOW_TF32_CUBLAS_OVERRIDE": "1"}),
        ("cuda", {"NVIDIA_TF32_OVERRIDE": "1"}),
        ("cuda:1", {"CUDA_VISIBLE_DEVICES": "99,0"}),
    ],
)
def test_process_uses_one_gpu_at_full_precision(device, environment):
    if open_gpu_device("cuda") is None:
        pytest.skip("this machine has no CUDA GPU")
    inherited = {name: value for name, value in os.environ.items() if name != "NVIDIA_TF32_OVERRIDE"}
    command = [sys.executable, "-c", MEASURE_FLOAT32_ERROR, device]
    device_count, error = subprocess.check_output(command, env=inherited | environment, text=True).split()
    assert device_count == "1"
    assert float(error) < 2e-3  # TF32 gives about 0.05.
