# A command directly after the hubs' return was reported as unconfirmed

The test of a missing manifest found it, when another change had shifted its timing by 0.1 s. After a long outage of the hubs, `resume` exited with 2 and advised `exclude`, although they were back.

**Cause.** The leader calls a silent machine again only when its last call has timed out, which takes up to 4 s. The confirmation waits 1 s, and then judged by those old calls.

**Fix.** Without a quorum, a confirmation first calls every silent machine.

**Test.** `test_command_is_confirmed_directly_after_the_hubs_return`. Two of its six timings fail without the fix.
