# Judging a canary

## Problem

A weak generation takes the low-confidence share from 5% to 40%, and must be stopped before it passes 5% of the towers.
A false rollback is costly too: the generation's deltas stay folded, so a period of learning is lost.

## Options

The table gives the rise that each rule computes on the cases of `test_canary.py`. The limit is 10 points, and bold marks
a wrong verdict. The first three rules were evaluated on paper; only the last was built.

| Case (canary before, canary after, others after) | Against 5% | Against the other towers | Against its own past | Both |
| --- | --- | --- | --- | --- |
| Weak generation (5, 40, 5) | 35 | 35 | 35 | 35 |
| All towers drift (5, 40, 40) | **35** | 0 | **35** | 0 |
| The canary tower was always uncertain (30, 32, 5) | **27** | **27** | 2 | 2 |
| Weak generation during drift (5, 70, 40) | 65 | 30 | 65 | 30 |

In `scenarios/canary_rollback.toml`, the last rule measured a rise of 31 points for the weak generation after 972
decisions, and -0.7 points for the healthy one. The rollback was committed 5.4 s after the canary's release; most of that
is two telemetry hops of up to 2 s each.

## With and without canaries

`scenarios/canary_rollback.toml`, 150 towers, 8 cores, one run each. Off is `--set fleet.release.canary_enabled=false`.

| | On | Off |
| --- | --- | --- |
| Towers that ran the weak generation | 6 | 150 |
| Low-confidence decisions, of 597,016 | 30,766 | 103,958 |
| On-time share (worst second) | 99.96% (99.2%) | 99.51% (95.6%) |

## With and without validation

`scenarios/escalation_avalanche.toml` with 40 towers, no fault and 18 s generations, one run each. The weak pair is published at
28 of 40 s, without canaries. Off is `skip_validation = true`.

| | On | Off |
| --- | --- | --- |
| The weak pair | Refused: it escalates 40.5% of 1,248 recent rows | Released to all |
| Low-confidence decisions, of 638,604 | 27,547 | 90,550 |
| Fullest link window | 10% | 62% |
| On-time share | 100% | 100% |

The validation of learned generations was measured offline, on one round with a harmful delta, because the lab's towers produce none.

| | On | Off |
| --- | --- | --- |
| Log loss of the candidate's tower model | 0.336 to 0.342 | 0.443 |
| Low-confidence share | 5.0% to 5.6% | 10.3% |

## Details

- A hash below a fixed fraction selects a binomial number of towers: at 4% of 150 towers, more than 5% in about a quarter
  of the generations. The core therefore sorts the ranks and publishes the limit that selects the exact count.
- The first version released any canary that had too few decisions at its timeout, even one with 40 low-confidence
  decisions in 100. It now rolls back if the rise exceeds the limit by two standard errors. A learned generation with no
  evidence is still released, with a warning, because a held canary blocks all later folding.
- An independent check on real machines drew a revoked tower as the only canary of a weak import, which would have reached
  the whole fleet at the timeout. The core now redraws with a salt until half of the canaries serve traffic, and rolls
  back an import that lacks evidence.
- Both sites follow the trial, so a failover does not lose the towers' earlier shares.
