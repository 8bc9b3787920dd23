# Release trials

## Problem

The canary test summed one figure, the low-confidence share, over the canary towers. Each of these generations passed it: a pair
without the interference output, a pair with 31 features instead of 32, NaN outputs (no decisions, so the timeout released it),
and a hub model that took longer than the deadline. Because the test used sums, one tower with large counters decided it. Fleets
under 25 towers had no test.

## Decision

Three stages (hub machines, canaries, fleet), five checks on each tower, and one vote for each node.

- **Votes instead of a robust mean.** A trimmed mean needs more than the 1 to 6 canaries of a small fleet. Votes fail only with two
  canaries, where one faulty tower can block the other. A tie therefore adds a tower. Releasing on a tie was rejected: it exposes
  the fleet to the case that the trial exists for.
- **A fifth of the towers suffice for failed requests.** Only some towers may send the decision type that a pair lacks.
- **No hub stage for learned generations.** Their hub model has its parent's structure. The stage took 0.4 to 1.9 s with small models.
- **Attribution before statistics.** Rain fades many links at once, and a lost hub machine affects all of its towers, so a majority
  does not protect a healthy generation. Missed escalations count only if the hub machines measured a slower model. Likewise a wrong
  row width counts only if the manifests' widths differ.
- **No loss check without control towers for learned generations.** After drift, the baseline is from before the drift, and the check
  would reject the generation that adapts. This follows from the definition and was not measured.

## Avalanche or weak generation

Both raise the low-confidence share from 5% to 40%. Scripted towers in virtual time, 200 decisions/s, reports every 2 s, and all
towers activating at the same instant. The avalanche starts at a uniform time within 5 s of the publication; 60 seeds. Every
variant rejected 40 of 40 weak generations in both fleets.

| Healthy generations rejected | 3 towers (no canaries) | 25 towers |
| --- | --- | --- |
| Baseline: the tower's mean over the previous generation, plus the control towers' median rise | 60 | 60 |
| Also at least the share in the interval that ends exactly at the activation | 29 | 2 |
| Also the rise must be one step, complete in the first report | 5 | 0 |

The first row fails with 25 towers too, because an import's last stage has no control towers. The remaining 5 of 60 are a window
of 0.8 s around the activation, or 0.1% of a 15-minute period.

Closing it needs both models' outputs on the same rows. That seemed to cost two passes and a second model in memory, but the tower already
has the old model's confidences for its last requests. It keeps 256 of them and runs only the new model, after the activation. On three
tower processes, an avalanche that started at the first activation left 3 of 3 healthy imports in place, and a weak import was rejected
after 7.2 s. The step rule remains for a tower that has nothing to replay.

## A hub model that is slightly too slow

A dense 405 MB model measured 13 ms per call and 222 rows/s, which passed limits of 25 ms and 100 rows/s. Towers 10 ms away then missed 86%
of their escalations. The limits ignored the towers' round trips, the growth of calls with the load, and that the measurement is the fastest
of three calls: one row took 24 ms on a busy machine. The hub stage now predicts the duration of two consecutive calls, with twice the fixed
cost, and compares it with each tower's slack.

The first version gave the hub all of the time that the round trip leaves. On 45 ms links it passed a 100 MB model (2.4 ms per call), which
missed 16% in the next stage. The hub now gets three quarters. In a second run the hub stage rejected that model, but the busy machine had also
measured it several times slower. The prediction is only as good as that measurement, so the towers' check of missed escalations remains.

## Hub answers

An inverted hub model passed every stage if the core had no labelled rows at the import. Towers could score hub answers only by matching
outcomes to requests, and outcomes carry no request ID. The core instead evaluates the import on the samples in the hubs' batches. It does not
wait for the round, which a pause or a trial may hold. The log loss alone is not enough, because under drift or swapped labels the more confident
model has the higher loss; the error rate must be higher too. These choices were made by reasoning. On four tower processes with 5 s periods, the
rollback came 8.1 s after the first outcome.

## Wrong guesses

- Canaries that pass were assumed to reach 500 decisions soon. With uneven traffic, 2 canaries of 50 towers had 464 when the load ended, and
  the trial held every later round. Such a set now grows too. That passed in one of two further runs, and a canary with little traffic also
  doubled the demo's trials to 11 s, so half of each set now comes from the busier half of the towers.
- The first version compared a generation with the one released before it. Two quick imports with the same fault then hid each other:
  the second had no rise and no attributable error. The baseline now stays the same until a generation passes.
- A fixed timeout of half a period for learned generations cannot work with periods of a few seconds, where two reports take longer.
  The trial now ends early only if its towers have no traffic. Periods under about 6 s stretch instead.
- Releasing a learned generation without evidence was the old rule, and discarding it loses a round. Withholding it and building the
  next round on it does neither. At first that round was validated only against its withheld parent, which let unchecked weights pass
  the trusted rows. It is now also compared with the served generation, and a rejection abandons the withheld weights.

## Cost

With 9,000 towers, one evaluation of 200 trial and 200 control towers took 49 ms of CPU time, twice a second during a trial. The
groups were halved to 100.

## Trials that judged something other than the model

Four faults were reproduced on 0.2.0. In each, the verdict followed from something that the trial had not observed.

| Fault | Cause | Change | On daemons (3 towers) |
| --- | --- | --- | --- |
| A hub model with 215 timeouts and no answer became `healthy` | Timeouts counted only if the load had measured the model as slower, and a load uses synthetic rows | A tower without any answer cannot pass. A rise of unanswered rows by 0.8, or of `hub_queue` misses by 0.05, fails it | Rejected |
| A restart of the core accepted an import that escalated 62% | Baselines were in memory, and a check without a baseline passed | Every check has a baseline that survives | Rejected: 0.675 against 0.050 |
| NaN features got a good import rejected | One error code covers bad rows and a failing model | The tower counts failures on valid rows separately | `healthy` with 20% NaN rows |
| Lost or idle canaries held rounds until the timeout | The set could grow by two, but needed a majority of everyone who had ever been in it | Idle towers leave the count; lost ones are replaced for as long as the replacements vote | Virtual time only: 3 of 4 lost, released within 60 s |

Control towers share their workers with the canaries, so a slow hub model raises their misses too, and subtracting their rise
hides it. The two new checks use only a tower's own past.

The first fix for restarts saved each tower's baseline on the site's disk. Its test passed, and failed after an unrelated change
of timing: a follower that is killed before it reads the trial has saved nothing, and may lead afterwards. Towers now report
their previous scores, about 60 bytes, which also covers a lost disk. The site saves only what no tower can report: who has
crashed. Waking the trial loop at each commit, to save earlier, was dropped with it.
