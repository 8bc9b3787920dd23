# An operator with a retired certificate got no cause

Found by a model that checked the system independently. Commands failed after 30 s with "Connection reset by peer".

**Cause.** The core no longer trusts the authority, so TLS ends the connection before any handler can answer.

**Fix.** Commands check their certificate against the fleet file and the clock first. If the operator's fleet file is old too, the
error of TLS names the credentials as a possible cause.

The same check noted that `status` counts a revoked tower as disconnected. That is left as it is: the tower is still a member, and
its clients get only fallbacks. `remove-tower` or `renew` ends the warning.

**Cost.** With an old fleet file, the command still retries for 30 s, because a restarting site resets connections too.

**Test.** `test_an_operator_learns_at_once_that_its_certificate_is_retired` in tests/admin/test_deployment.py.
