# A reload during an HTTP flood closed connections

Found by a model testing the tower. With 900 connections that each sent one row without a pause, the drain reached its timeout of
5 s. The old process then answered 7,313 requests with `not_ready`, and closed 648 connections. With 300 connections, it took 2.9 s.

**Cause.** The old process passed one connection in each iteration of its event loop, and the others kept it busy meanwhile. An
iteration takes time in proportion to the busy connections, so the drain grew with their square. The new process had the same
flaw, with 16 reads of the channel in each iteration. Release 0.5.0 has the same loops, and its drain took 4.96 s in one run.

**Fix.** `LoopShare` lets these three loops run for as long as their previous pause took, up to 10 ms. The same
load then loses nothing, and the old process exits after 2.2 s. Suspending all connections first was rejected: without a flood, the last of 1,000 would wait for all the others.

**Cost.** During the drain, a busy iteration takes up to 10 ms longer.

**Test.** `tests/tower/decisions/test_busy_handover.py`.
