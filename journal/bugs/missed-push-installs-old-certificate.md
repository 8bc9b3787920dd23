# A missed push replaced a copied certificate by an expired one

Found by a model that tested the guards. A tower got a renewed certificate by copy, connected, fetched the push that it had
missed, and was locked out again.

**Cause.** A node installed any pushed certificate for its key.

**Fix.** It installs one only if it is unexpired, and expires later than its own or the signed settings list its own as
superseded. Comparing expiries alone would refuse a deliberate shorter validity, and all certificates start in 1970, so the start
gives no order.

**Cost.** A copied certificate with a shorter validity than that of a missed push is still replaced by that valid one, until the
next push.

**Test.** `test_a_missed_push_does_not_replace_a_copied_certificate` in tests/settings/test_trust.py.
