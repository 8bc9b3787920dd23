# float16 was not checked on the fleet's rows

A known limit. Without calibration rows, `publish` checked float16 only on standard normal rows, and the core checked only
int8, for imports and for learned generations.

**Cause.** The only emulation of a GPU's rounding needed PyTorch, which core sites do not have.

**Fix.** `model/onnx/float16_emulation.py` rounds the same operands in an ONNX graph, with float32 arithmetic, because ONNX
Runtime may remove a pair of casts. `publish` and the core use it, and the core checks every precision other than float32.

**Cost.** For a float16 hub model, each round evaluates it twice more on up to 1,000 rows of each decision type, and holds a
second copy of its weights meanwhile.

**Test.** `test_float16_emulation_has_the_rounding_of_the_gpu_runtime` in `tests/model/gpu/test_runtime.py`.
