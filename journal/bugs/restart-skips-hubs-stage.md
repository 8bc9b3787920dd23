# A restart of the core skipped the hubs stage

Found by a model testing releases. An import that committed just after a restart sent its new hub model to all machines at once.

**Cause.** The stage was omitted if no machine was connected, which is also so before the first report and during an outage.

**Fix.** An import waits until the site has run for two report intervals. A site that has seen a hub or a healthy generation selects machines even if none is connected.

**Cost.** That wait.

**Tests.** `tests/core/release/test_admission.py`.
