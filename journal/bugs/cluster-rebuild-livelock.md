# Three core nodes dissolved each other's new clusters

Found by a model that tested the core. After two nodes had rebooted without watermarks, 3 of 36 recoveries needed 7 to 9 rebuilds and 29 to 37 s, so commands timed out.
Release 0.4.1 did the same. No data was lost.

**Cause.** Two stopped nodes waited for the third only in the first 2 s of their process. Later they formed a cluster at once, although the third answered and was about
to stop. The state was not current, so its join request dissolved the cluster. It then formed one with the first node that stopped, and left the other out.

**Fix.** Each time that two nodes would form a cluster whose state is not current, they wait up to 6 s (1.5 × `release.leader_timeout_s`) for a third node that answers.
In virtual time, with message delays of up to 0.3 s, 5 of 18 recoveries had rebuilds before, and took up to 48 s. None of 36 has one now, and the longest takes 12 s.

**Cost.** Such a recovery takes up to 6 s longer if the third node answers but cannot join, for example with a full disk. An unreachable node adds no delay.

**Test.** The tests with `rebooted_nodes` in their names in `tests/core/recovery/test_two_nodes.py`.
