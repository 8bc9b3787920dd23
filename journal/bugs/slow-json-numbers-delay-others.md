# Slow JSON numbers delayed other clients

Found by a model testing the tower. A request of 32,768 values such as `1e23` blocked the event loop for 15 to 42 ms.

**Cause.** The decoder takes ten times as long for a number that lies halfway between two floats.

**Fix.** A large array is decoded in slices of 16 KiB, with a pause after each 3 ms. No other decoder is fast for all inputs: for
32,768 values, msgspec took 2 ms for random ones and up to 22 ms for others, and the standard library and NumPy 12 ms for random
ones.

**Cost.** Decoding a large array takes up to a fifth longer.

**Test.** `test_large_tensor_is_decoded_in_steps`.
