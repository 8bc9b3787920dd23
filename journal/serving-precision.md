# Serving precision

## Problem

Imported dense models ran in float32 only. Ten rows of a 41 MB tower model took 5.2 ms, a whole core at 2,000
decisions/s, and `plan` assumed the rate of a 0.3 MB hub model at any size.

## Kernels

Milliseconds for 1, 10 and 96 rows, on one shared EPYC core with VNNI and ONNX Runtime 1.32:

| Kernel | 41 MB | 101 MB |
| --- | --- | --- |
| float32 | 2.5, 5.2, 18.1 | 4.8, 12.1, 47.3 |
| `MatMulNBits`, 8 bits in blocks of 128 | 0.9, 2.4, 15.3 | 2.1, 2.4, 20.9 |
| Chosen: `MatMulInteger`, one scale per row | 0.4, 1.2, 6.1 | 1.6, 3.6, 10.8 |
| The same with unsigned weights | 0.5, 1.6, 14.2 | 3.0, 4.3, 21.7 |

ONNX Runtime's dynamic quantization has one scale per batch, so an answer would depend on the other rows. Without VNNI,
signed weights can saturate. Version 0.1.0 avoided that with 7-bit activations on every CPU. A test product at load now
selects unsigned weights on such CPUs, which gives identical results; that path was only run by forcing it.

Sites quantize at load (0.13 s for 101 MB). Stored int8 weights would shrink an import, but could not take small updates.

## Accuracy

Changed actions, and the change in log loss, on simulator rows. The hub model is measured on escalated rows.

| Model | Trained | Random He weights |
| --- | --- | --- |
| 41 MB, GELU, symmetric activations | 0.11%, +0.02% | 2.04% |
| The same, activations from each row's minimum (chosen) | 0.05%, +0.01% | 1.49% |
| 101 MB, ReLU | 0.21%, +0.01% | 2.43% |

A deep random network can have nearly tied outputs on most rows. It then exceeds the 2% limit and stays float32.

The check first took the worse decision type. That estimated 2.06% for the model whose actions changed by 1.49%, and
would have left towers too slow, so it now pools the types.

## Selection

The first rule quantized a tower model above half a core. The 41 MB model measured 37 to 42% when the cache of the
publishing machine was free, and 83 to 100% when it was not. The threshold is now 20%.

Without model files, `plan` scales the int8 cost of the 101 MB model (1.3 ms and 0.13 ms per row) by size.
