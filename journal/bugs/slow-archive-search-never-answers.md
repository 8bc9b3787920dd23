# `delta show` never answered once the search of the archive took over 3 s

Found by a model that tested the core, on real daemons, with 370 generations on busy CPUs and again with a slow archive. Each attempt exited with 2 after 30 s.

**Cause.** A call times out after 3 s. The core finished the search, dropped its result, and started again for the next retry.

**Fix.** The core keeps the last result for ten times the search's duration, so a retry or a repeated command gets it. Errors are not kept.
A longer call timeout would have delayed a failover, and still have had a limit.

**Cost.** The answer can be that old.

**Test.** `test_lookup_gets_the_result_of_a_search_that_outlasts_its_call` in `tests/core/store/test_hanging_archive.py`.
