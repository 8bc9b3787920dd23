# Model runtimes

## Problem

Three cases pull in different directions: a small-model tower has 60 MB of memory, a hub should reach the model's
roofline, and a dense 40 MB model must answer 2,000 rows/s on one core while it also trains. In all of them, a row's
output must not depend on its batch, or no decision could be recomputed.

## Measurements

One core of a shared AMD EPYC VM with AVX-512 VNNI; microseconds per call.

| 32-256-256-8 | 1 row | 16 | 256 |
| --- | --- | --- | --- |
| NumPy | 9 | 51 | 582 |
| ONNX Runtime, constant weights | 16 | 33 | 289 |
| ONNX Runtime, weights as inputs | 17 | 35 | 355 |

| Dense 40 MB | 1 row | 4 | 10 | Longest GIL hold while loading |
| --- | --- | --- | --- | --- |
| NumPy | 3,060 | 5,280 | 7,090 | none |
| ONNX Runtime float32, constants | 2,300 | 4,140 | 5,000 | 32 ms |
| ONNX Runtime float32, inputs | 3,440 | 12,700 | 14,000 | 1 ms |
| ONNX Runtime int8, constants | 340 | 230 | 720 | 3 ms |
| ONNX Runtime int8, inputs | 740 | 2,730 | 3,220 | 1 ms |

Importing ONNX Runtime and `onnx` adds 37 MB of resident memory.

## Decisions

- Small tower models stay in NumPy, for the memory and because their batches are small.
- Passing all weights as inputs would share every byte between workers and make loading free, but it skips prepacking
  and is three to four times slower on large layers. Only lookup tables and weights beyond 64 MiB are inputs.
- Float32 cannot serve the dense model: 10 rows arrive in the 5 ms that a call takes, which leaves no CPU for anything
  else. Large layers are quantized when the model is loaded. Stored weights stay float32, because a patch is far smaller
  than one quantization step.
- ONNX Runtime's dynamic quantization has one activation scale per batch, so one row's values would change the others'
  answers. The graph computes a scale per row instead. Activations use 7 bits, so that AVX2 without VNNI cannot saturate.
- Layers before a quantized one run in float64. Float32 rounding differs between the one-row and the batch kernel, and
  one differently rounded activation would grow to the size of the quantization noise. In a profile at 8 rows, that
  layer takes 8% of the call and the scaling another 13%.
- The core validates and calibrates with the same quantized runtime that towers serve.

## What failed

Importing ONNX Runtime holds the GIL for 26 to 41 ms, which a running tower pays once if it starts with a small
built-in model and later receives another kind. Loading the shared library first through `dlopen`, with the GIL released,
took only 3 to 5 ms and left 30 to 38 ms: the time is in the module's initialization. Importing it in every tower would
break the memory limit, so this remained a documented limit until the [C API](#the-c-api) replaced the module.

## Stalls while a model loads

The load is a C client at 2,000 decisions/s against a tower that is pinned to one core. Each figure is from one run.

| Cause | Before | Change | After |
| --- | --- | --- | --- |
| ONNX Runtime's module initialization holds the GIL for 31 to 44 ms | 61 fallbacks; slowest answer 47 ms | `preload_onnx_runtime`, which `init` sets | No fallback; 12 ms |
| PyTorch starts OpenMP threads in the tower's worker threads (21 threads in the process) | 84 to 134 fallbacks after a start; 49 ms | `OMP_NUM_THREADS=1` (6 threads) | No fallback; 13 ms |
| Two default scikit-learn forests make a 27 MB graph (measured without a tower) | GIL held for 124 ms at each load and 161 ms at each training | `publish` limits a tower's graph to 2 MiB | Refused |

- Loading the library first through `ctypes`, which releases the GIL, left a 38 ms stall. The time is in the module's
  initialization, and it exports no other entry point.
- Preloading makes a small-model tower 83 MB instead of under 60 MB, so the setting's own default is off.
- The PyTorch stall was first attributed to garbage collection and then to lazy initialization. Importing the plug-in
  before `gc.freeze` did not remove it, and a warm-up step gained nothing. The example's `torch.set_num_threads(1)` had
  not prevented the pools of other threads.

## The C API

Preloading traded the stall for memory, and a deployed tower needs neither. The `onnxruntime` wheel also contains
`libonnxruntime.so`, whose C API is a table of functions with stable indexes. `model/onnx_c_api.py` calls 17 of them
through ctypes, which releases the GIL for loading the library and for creating the environment and each session.

A small-model tower on one CPU, at 2,000 decisions/s, was made to load ONNX Runtime for its second generation:

| Three runs each | Python module | C API |
| --- | --- | --- |
| Slowest local answer | 49, 57, 46 ms | 16, 12, 11 ms |
| `local_deadline` fallbacks of 36,195 | 86, 98, 61 | 21, 1, 0 |

`init` therefore no longer sets `preload_onnx_runtime`. Importing `onnx` still holds the GIL for up to 6 ms.

The first version created and released its tensors in each call, like the Python module, and was slower. Serving now
binds one pair of buffers for each batch size, so a batch takes one foreign call. Microseconds for 32-256-256-8,
interleaved with the Python module in one process:

| Rows | Tensors per call, against the module | Bound buffers, against the module |
| --- | --- | --- |
| 1 | 36 against 21 | 18 against 22 |
| 256 | 344 against 317 | 540 against 563 |
| 16, after a 3 ms sleep | 391 against 290 | 286 against 300 |
