# Eight seconds of failed reads lost acknowledged deltas

Found by a model that tested the deltas. While `open` failed with `EMFILE` on a hub, each machine dropped its copies.
The deltas were never folded, and the horizon later deleted their three intact files.

**Cause.** Every `OSError` counted as corruption, and nothing read the file again.

**Fix.** An unreadable copy is not counted as a copy, but is kept, retried at each repair interval and reported. Its
base generation limits the machine's `max_horizon`, which its peers already respect.

**Cost.** A delta whose three copies stay unreadable holds back the horizon until the operator removes them.

**Test.** `tests/hub/deltas/test_read_errors.py`.
