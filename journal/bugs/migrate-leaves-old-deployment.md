# `fleet migrate` kept the old alerts, and accepted a budget with which the new daemons exit

Found by models testing the upgrade.

**Cause.** Only `init` wrote `prometheus/alerts.yml`, and `migrate` did not run the daemons' checks.

**Fix.** It runs them, and exits with 2 before it updates the generated files. It writes the new rules, and keeps the replaced ones as `alerts.yml.before-migrate-N`.

**Cost.** Edits of the rules must be carried over by hand.

**Test.** The tests of the migration in `tests/admin/test_deployment.py`.
