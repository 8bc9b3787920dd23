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
of 0.8 s around the activation, or 0.1% of a 15-minute period. Closing it needs both models' outputs on the same rows at the tower.
That was not built: it costs two passes of a 40 MB model at every activation, while the error costs one round of learning.

## Wrong guesses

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
