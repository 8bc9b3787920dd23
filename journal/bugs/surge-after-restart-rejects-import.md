# A surge still rejected an import after a restart, or one with a larger hub model

Found by a model testing releases, before 0.6.0. A restart of the core during a surge rejected a held import of its baseline's size. A surge that filled
the towers' links rejected a larger hub model, although no row had waited in the hub.

**Cause.** The usual load came from the baseline's reports, which a site has only in memory. For a hub model that had measured slower, no surge explained
any miss.

**Fix.** The trial's history saves each watched tower's usual rates, and keeps them for later waves. A surge explains a slower hub model's interval if at
most 5% of the escalations were missed outside the tower and its link.

**Cost.** Up to five entries per watched tower in the trial's file. A site that loses that file, or restarts while it checks the released import beside a later one, has
no usual load. A surge that has already begun then counts against the import.

**Tests.** `tests/core/release/test_disturbances.py`.
