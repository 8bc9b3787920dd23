# One large request made other clients late

Found by a model that tested the clients. With a 40 MB model, an HTTP request of 1,000 rows delayed native rows by up to
108 ms.

**Cause.** The queue was first in, first out. Only native connections were read in turns, and one turn of 128 rows takes
most of the local deadline with such a model.

**Fix.** `RequestQueue` serves callers in turn, and sizes a batch for about 5 ms, between 32 and 128 rows. A native
connection is not read while 128 of its rows wait, so it cannot fill the queue. A first version still ran two large
batches in one loop iteration, one from the reader and one from the timer, which made the next caller late.

**Cost.** A slow model computes a large request in batches of 32 rows instead of 128. With a 40 MB model, a call of 100 rows took
18.6 ms instead of 14.1, and 37% of its rows were late instead of 5% (one run each, on shared CPUs).

**Test.** `test_large_request_to_a_slow_model_leaves_other_callers_on_time`, on a simulated clock.

**Failed attempt.** The limit first rose only after a call of 32 rows, so a fast model's first burst was split for no reason. That
moved a hub's goodput in one overload test from 90.04% to 89.45% of the model's rate. Small calls now raise the limit too.
