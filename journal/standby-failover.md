# The data path of standby hubs

## Problem

A lost hub site took its towers to 0% on time until it returned. In `scenarios/hub_site_loss.toml` that is 16 of 28 towers for 70 s, in
an avalanche. The tower had one scheduler, one link model and one worker rotation, all for the three machines of one hub.

The figures below are from virtual time, with the fleets of `tests/tower/escalation/standby_fleet.py`, unless they name daemons.

## One scheduler, or one for each hub

| Option | Result |
| --- | --- |
| Add the standby's machines to the one scheduler and worker rotation | Not built. The link model assumes one queue, and raises the minimum round trip of every flow when three pings agree. Jitter on the path to the standby would lower the rate estimate for the home hub too |
| Two budgets whose rates add up to the link's | Not built. The fixed bursts of a second budget alone cost 1.2% of 2 Mbps |
| A scheduler, a session manager and an escalator for each hub, with the standby's budget nested in the home hub's (chosen) | The classes stay nearly as they were, and the home hub's exchanges pay no second budget. With 90 ms, 50% loss or 80 ms of jitter towards the standby, no row of 4,800 misses |

Each model gets a copy of the other's exchanges while it is active, and an idle one copies the other's rate once a second.

Wrong turns:

- A second loop for the standby's heartbeats woke even towers without a standby once more each second. Five tests of single hubs failed on the shifted timing.
  One loop now serves both hubs, and the single-hub scenarios give the same figures as before.
- Three key exchanges with a silent hub hold the whole handshake class for 5 s. A larger class costs 0.56% of every link, and raises the smallest valid budget.
  The home hub's key exchanges now prefer the sync class.
- Paying the standby's key exchanges from the guest's 3 kB/s let two dead machines starve the third: the test took 4 to 20 s instead of 1.
- A probe time that was earlier than the next plan made the step timer spin. Virtual time showed it as a run that never ended.

## When to fail over

The existing test for an unreachable hub needs six unanswered requests over 0.3 s, which a tower with one row a second never sends. Failover
uses a weaker one, because a wrong decision only sends rows to another hub: each machine has left a request unanswered for 0.1 s. A plan
used to postpone the next probes by 0.8 s even if it sent none, so a quiet tower could need 1.5 s. They now follow the last probe.

The hold of 3 s against flapping could keep rows on a standby that is worse than a home hub that only stalled. A fallback on the standby therefore ends the
hold, and makes the tower probe its home hub every 30 ms.

Rows in flight at the loss are not repeated on the standby. They are 44 of 77,612 in the scenario on daemons, all in its first second, and a row
in two batches would need a second rule for its fallback.

## Overflow

Eight towers offer 5,600 rows/s to a worker that computes 3,700. The standby is idle.

| Option | On time after the first seconds |
| --- | --- |
| No standby | About 65%, the worker's capacity |
| The rows that the rate limit does not admit, and timely refusals | 95.8%. The hub's controller keeps its queue full, and refuses 10% of the rows that it gets, mostly too late |
| Also a share that grows by 8% for each refusal, and falls by 2% a second | 99.4 to 99.65% |
| The same, falling by 0.5% a second (chosen) | 99.85 to 99.97%. The home hub answers 1 to 2% fewer rows |

The last two rows cover 5,600 and 8,800 rows/s at round trips of 10 and 25 ms.

## Guests at a worker

Twelve home towers send 2,100 rows/s to a worker with calls of 4 ms plus 0.15 ms a row, which leaves room for about 2,200. Guests offer 8,800.

| Option | Guest rows/s | Home misses in 6 s |
| --- | --- | --- |
| A limit from each interval's own figures; guests wait unless all rows fit | 433 | 0, but 54 with a faster model at 86% load |
| A smoothed limit; the same scheduler | 12. With home rows always queued, guests never had a turn, and the load never rose enough for a limit | 0 |
| Guests fill the home towers' call, earliest deadline first | 882. The oldest guest's deadline ends the call | 0 |
| Latest deadline first when some must be lost | 2,124 | 0 at 10 ms, and 10 at 30 ms |
| Also at most 45% of the home towers' slack for that call (chosen) | 2,121 | 0 at both |

Closing the worker to guests whenever home towers have lost rows would let each stall of the host cost guests a probe interval. It needs a high load too.

## The access link

150 towers of 2 Mbps fill a 300 Mbps access budget on paper, so nothing is left for guests, although the towers use a tenth of it.

| Option | Result |
| --- | --- |
| A static share for guests | Not built. A useful one costs saturated home towers 6% of their answers |
| Standing credit for idle guests | Not built. It takes a third of the link from the home towers' bursts, for three times as many guests as one lost hub has |
| Credit on demand, from a part that is not leased as surplus (chosen) | No miss from 1 s after the loss, also while all home towers download |

The first guest to ask took the whole free part, and the second missed 267 rows. Its first grant is now an equal share.
When home towers and guests saturated the link in the same second, the home towers lost 9% for 3.5 s. [access-link-credit.md](access-link-credit.md#guests-cost-home-towers-answers) has the fix.

## Runs on a busy machine

Of 17 finished runs of the scenario and its two variants on a shared virtual machine, 6 met their expectations and 11 did not. Two of the 11 had three CPUs, which
were 96% busy. In the other nine, the hypervisor took 1.6 to 14% of the CPU time, and up to 49% in single intervals. The misses followed those intervals,
also before the loss, and the worst run had 54% on time. In three of them, the rollback had no measured time. Nine runs on a quiet machine then all passed.

## The hub's part of the fleet file

The default standby depends on the order of all hubs. Stating `standby_hub` for each tower in a part would make nodes of 0.4.3 reject every push. A part
instead keeps the three hubs before and after its own, so the default resolves as in the whole file, and no new key is written.

## The tower's CPU

`canary_rollback` used 9% more tower CPU than with 0.4.3. It has one hub, and so no standby. Sixteen such towers, run beside 0.4.3 three times, used 5.8 to 8.2% more.
The background process rose by 17%, mostly for the scoring of action costs, and the serving process by 4%. The router had 0.3% of that process's samples.

On a hub that needs credit only because of its guests, an idle standby first cost 6 to 10% at 200 decisions/s. Each home tower sent heartbeats for credit that it never got, and
a timer sampled its demand four times a second. A quiet tower now sends none, and samples its demand when it sends rows. That leaves 4.3 to 4.9%.
