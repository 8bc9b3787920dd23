# Selecting a GPU, and keeping float32 exact

## The problems

Both were found by reading the code; CUDA has still not run.

1. With `gpu_device = "cuda:1"`, a worker also created a context on GPU 0. The current device belongs to a thread and starts
   as 0. Pinned memory is allocated on it, and leaving `torch.cuda.stream` switches back to it.
2. `TORCH_ALLOW_TF32_CUBLAS_OVERRIDE=1` made float32 products round their operands to 10 bits. The runtime disabled TF32 only for cuDNN.

## Options

| Option | Result |
| --- | --- |
| `torch.cuda.set_device` at the start | Covers one thread. A worker also uses CUDA in its loader thread, in its model thread and in finalizers, and each new call site could bring the bug back |
| Set `CUDA_VISIBLE_DEVICES` before CUDA starts (chosen) | The process has one GPU, whatever a thread does. Child processes inherit the variable, so the benchmark passes them `cuda` instead of `cuda:N` |
| Delete PyTorch's variable from the environment | Too late if PyTorch is already imported |
| Set PyTorch's flag, and `NVIDIA_TF32_OVERRIDE=0` for NVIDIA's libraries (chosen) | On PyTorch 2.13's CPU build, the variable sets `fp32_precision` to `tf32`, and the flag then sets it to `ieee` |

`tests/model/gpu/test_device.py` checks the flag everywhere. On a machine with a GPU it also measures the error of a product.
