# A GPU hub did not mark an integer divisor of 0

Found by a model that read the GPU operators. PyTorch raises an error for such a divisor on a CPU, which fails the whole batch. On CUDA it cannot, so the
row would get an arbitrary answer.

**Fix.** Where an integer divisor of `Div` or `Mod` depends on the features, the program divides by 1 instead of 0 and gives that row NaN logits,
as the CPU runtime does.

**Cost.** A few kernels per division. A graph is refused for GPUs if such a divisor has no axis with one element per row.

**Test.** `test_integer_divisor_of_zero_fails_only_its_row`. It has run only on PyTorch's CPU device.
