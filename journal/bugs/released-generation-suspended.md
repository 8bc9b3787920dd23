# A hub suspended the released generation, and never the canary

Found by a model that tested the clients. The fix of [crashing calls](crashing-call-ends-other-generations.md) caused it.

**How it showed.** During a trial, two crashes in calls of the released generation made all three machines suspend it: 4,013 of
4,013 escalations fell back. Four crashes in calls of the canary suspended nothing.

**Cause.** The pool exempted the first generation of its list. The installer puts the one that it installs first, which is the
canary. The unit test passed the other order by hand.

**Fix.** The pool asks for the released number, and exempts the newest generation up to it. Its heartbeat ends the suspension of a
generation that has been released since, because a release changes no list.

**Cost.** None.

**Tests.** `test_generation_whose_calls_end_workers_is_suspended_until_it_is_released` and
`test_released_generation_and_one_whose_worker_is_killed_stay_in_service`.
