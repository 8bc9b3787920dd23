# A hub that reaches only the follower is shown as an outage

A model that tested the core saw this once, and it was not changed. Hub machines send their reports to each site directly, and relay only batches and
models. The leader therefore has no figures of that hub, which is what the alert says: no machine reports, and the state of its towers is unknown.
Nothing is counted as healthy, and the hub's towers have no vote in a trial.

Relaying the reports would hide the broken link. It would also disable the takeover from an isolated leader, which compares how many towers each site
hears, and would put a fleet's reports on the core-to-core budget.
