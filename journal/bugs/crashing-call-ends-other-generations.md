# A model that crashed during a call kept ending the other generations

A documented limit, listed by a model that reviewed the known bugs. No model is known to do this; the test injects the crash.

**Cause.** All generations share a worker's process. Its replacement loaded the crashing generation again, so a canary
could keep the released generation's towers without answers until its trial failed.

**Fix.** A worker notes the generation of each call in shared memory. After the second crash in calls of one generation,
the pool treats it as a failed load, and retries it after 64 s. `SIGKILL` and a crash during a load do not count, because
they have other causes. The released generation is never suspended: one tower's rows
could otherwise end the service of all.

**Cost.** Two memory writes per call. Until the suspension, and once per worker and retry, a crash still interrupts the
worker's other generations, as does every crash of the released one. That costs fallbacks and no wrong answer. Only a
process for each generation would avoid it ([worker-isolation.md](../worker-isolation.md)).

**Test.** `test_generation_whose_calls_end_workers_is_suspended_until_it_is_released`. The remainder is
`test_crash_in_a_call_of_the_released_generation_ends_no_process_that_serves_another`, marked `xfail`.
