# `exactly_once` violations of shortened lab runs

Lab runs with a short `settling_timeout_s` reported `exactly_once` violations ([release-bursts.md](../release-bursts.md),
[loss-recovery.md](../loss-recovery.md)). A model that reviewed the journal noted that the settling time was blamed without proof.

`fleet_1000` ran twice with one seed, scaled to 8 towers, one core site and 70 s of load. It includes an import, and has periods of 30 s.

| Settling timeout | Acknowledged | Violations |
| --- | --- | --- |
| 1 s | 18 | 3, each "in generations []" |
| The scenario's 120 s, of which it took about 60 | 26, all folded | 0 |

The short run kept its disks (`--keep-data`). The core and the hubs were restarted on them, without towers. `delta show` listed the three deltas as
`unknown` or `queued`, and after 50 s as `folded` in generation 6.

So this is no bug of the product: the run ended before the next fold. The checker cannot tell a pending delta from a lost one, and stays as strict
as it is. The records of the original runs no longer exist, so they were not checked. `docs/lab.md` now says how long a run must settle.
