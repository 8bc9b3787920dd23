# A held import that failed its validation was committed again, without end

Found by a model testing releases, before 0.6.0. A held import with an untrained hub model was rejected and committed again ten times in 25 s. Its
rollback also discarded the import before it, although that had passed during the hold. And a hold still suspended the checks of a `--skip-canary` import.

**Cause.** `interrupt_later_import` took the rejected import for a later one. The deferred validation kept the baseline from the time of the commit.
`find_released_trial` continued only enforced trials.

**Fix.** Only an import that is still `in_trial` starts again. One that fails before all towers have it restores the released generation, and an import
that passes during a hold becomes the baseline of the later one. An unenforced trial continues too, and its failure marks the import `unhealthy`.

**Rejected.** Continuing an unenforced trial beside a learned canary. Its failure made that descendant `unverified` in the middle of its own trial.

**Cost.** None measured.

**Tests.** `tests/core/release/test_released_trial.py`.
