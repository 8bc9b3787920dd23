# Running escalations in virtual time

## Problem

Tower tests had a scripted hub, and worker tests had scripted towers. Two faults need both real ends, and passed every test:
towers that leave a worker together, and a hub that collapses under a quota. Daemons show them only on a large, quiet machine.

## Where to cut

| Option | Result |
| --- | --- |
| Drive the sans-IO classes, and script polling, heartbeats and sessions | The first prototype. It showed herding, but repeated the tower's poll logic, and could not show a restart, credit or a replaced socket. |
| The event loop of the [simulation](simulation.md) | Not tried. Its callbacks take no time, and a busy worker is the subject here. |
| Replace the operating system under the production classes | Chosen. Each process is an event loop whose callbacks spend CPU time. |

The clocks, `bind_socket`, the key exchange and the model runtime are swapped in the production modules' globals while the
clock runs. Passing them as parameters would have put an indirection into the hot path for the sake of the lab.

CPU time is charged at the operating system's boundary: for a wake-up, a datagram, a model call and a row. Timing the real code
would follow every change to it, but no seed would repeat, and a loop with warm caches is several times too fast. The price is
that work which grows with a queue is free unless an adapter charges for it.

## Agreement with daemons

These runs used the escalation path of 0.2.0. The costs were fitted to the first two rows.

| Case | Daemons | Virtual time |
| --- | --- | --- |
| 30 towers of `mixed_backhaul`: tower cores | 1.82 | 1.69 |
| The same: hub cores | 0.87 | 0.74 |
| The same: on time | 99.90% | 99.96% |
| `hub_io_overload` at 0.15 core | 9.6%; 12.9% in a shorter run | 38.7% (99.95% at 0.25 core) |
| `policed_link` | 80% | 78.8% |
| `unequal_paths` | 22% | 36% |
| `mtu_black_hole` | 30%, and no download | 30.7%, and no download |

The daemon figures of the last three rows are from the experiments that found those faults, not from the scenario files.
The first costs were taken from a faster machine, and were too low by a factor of 1.8 here. With them, `hub_io_overload` had 100% at
0.15 core. A case near saturation therefore depends on the costs, and has to be confirmed on daemons.

The costs were fitted again for the redesigned path. One set cannot fit both layouts: costs that were 10 to 20% too low for busy towers with a
process each were 26% too high with five towers per process, whose caches stay warm. The defaults lie between the two.

Herding: with 150 even towers, four rows a request and the costs of `busy_workers`, up to 86 towers used one of three workers,
and 96.9% were on time. With each tower tied to one worker, 100% were.

## Speed

Production code takes three quarters of the Python time, so a faster event loop could gain little. One process needed 10 s for
8 s of 30 towers. Two things helped:

- Confident rows travel as empty frames, which keeps the tower's polling as it is and skips 60 to 95% of the rows.
- No datagram arrives sooner than the shortest one-way delay, so processes can run that long without each other. With the hub in one
  process and the towers in six, 24 s of 150 towers took 44 s, for 208 s of CPU time. Each link has its own random generator, and one CPU
  uses the same windows, so the figures do not depend on the machine.

A worker's event runs ahead of the clock by a whole model call. Its responses are therefore queued as events before they
enter the downlink. Otherwise they would delay the control process's earlier packets.
