# Coarse rows in place of fallbacks

## Problem

`wide_rows` had 80.4% on time in its avalanche. Escalations get 197 kB/s of a 2 Mbps budget, which is 246 bytes for each of 800 rows a second.
A [compact row](row-encoding.md) of 256 features takes 257, its answer 16, and its share of the headers 32. So the limit was 81%, and only fewer bytes could help.
With 32 features and 64 classes, the answer alone takes 256.

## Which bits to drop

About 3,000 escalated rows of the simulator with 256 features. The cells give the share of the hub's actions that change. The tower's own answer changes 34%.

| Mean bits | The same for every column | By each column's effect (chosen) |
| --- | --- | --- |
| 6 | 2.2% | |
| 5 | 5.4% | 1.5% |
| 4 | 8.6% | 2.9% |
| 3 | 16.5% | 5.1% |
| 2 | 30.1%, with a higher log loss than the tower's | |

The first plan was the left column, because it needs nothing in the manifest. At the 4 bits that fit, it changes more actions than a fallback for a fifth
of the rows does (6.8%). It would have raised the main figure and made the decisions worse. The right column gains two bits, for one byte per column in each gate.

The product is up to a bit worse than that experiment: 3.9% at 4 bits, and 8.9% at 3. It measures an effect on 16 rows, and it keeps an escape code in each column,
which costs most at 1 and 2 bits. That reuses the whole compact codec. A transform of the correlated columns was not tried: its matrix would have 65,536 values.

Measuring the effects takes up to 4,096 rows of the hub model, about 45 CPU-seconds at 2 GB. A fold therefore keeps its parent's levels while the last one passes.

The first version judged a level by the mean over the decision types that had rows. With rows of only one, the other's columns got one bit: 48% of its actions changed where 0% was reported.
The mean also admitted a level that changed 27.5% of one type's actions, against 24.2% for a fallback. Each type is now judged by itself too, and new levels need rows of all.
The cost: a fleet without outcomes of one type keeps its levels while they pass, but gets no new ones.

## Answers

32 features, 64 classes with flat distributions. The log loss is 2.176 for exact answers, and 2.291 for the tower's.

| Answer | Bytes | Changed actions | Log loss |
| --- | --- | --- | --- |
| 16 bits for each class (levels 1 and 2) | 128 | 0 | 2.176 |
| 8 bits of each square root (later levels) | 64 | About 1% | 2.176 |
| The top 8, with an even remainder | 24 | 0.05% | 2.235 |
| The top 24 | 72 | 0 | 2.216 |
| The top 8, with the remainder shaped by the tower's answer | 26 | 1.7% | 2.213 |

The first version had only the top 8, on the guess that the tail does not matter. It does not for the action, but it was half of the hub's gain in log loss.
The second kept it for the later levels, and by mistake validated them with the answers of level 1. With their own answers they failed, so the form was deleted.
It is in commit `1ca2360c`, and would suit a model with hundreds of classes and peaked answers.

The byte form had been avoided because the last bit of a model's output, which depends on the batch, can move a value to the next code. The checker allows such rows two steps.

Where the answers are the larger part, shorter features gained few bytes and changed 10% of the actions on daemons. Levels 1 and 3 now keep the compact row there.

## Choosing a level

The first rule used only the rate of rows over 0.1 s. A jump from 100 to 800 rows/s then lost 5 rows before the average had risen, so the backlog counts too.

That left loss: 99.89% and 99.83%, because a 20 ms link is just too long for a retry and the budget had room for half of the copies.

| 0.3% loss each way, 40,000 rows | Misses, of the exchanges' loss rate | Usual bits |
| --- | --- | --- |
| First transmissions take up to 75% of the link | 0.75 | 4 |
| Up to 62% | 0.19 | 3 |
| 75%, and a retry just after the usual delay | 0.47 | 4 |
| The same, if any row of the batch can still be on time (chosen) | 0.27 | 4 |

That met the target in virtual time, but daemons had 99.85%: their round trip is 22 ms, which leaves no time for the retry. A link that has loss and no time for a retry therefore
keeps first transmissions to 64%. **This is a poor trade in quality.** It saves 0.1% of the rows, and raises the changed actions from about 4 to 7%. It costs about 0.002 of log loss, of the hub's gain of 0.07.
`MAX_COPIED_UTILIZATION` undoes it. Coarser copies beside a finer first transmission would cost nothing in quality, but a worker caches one answer for each message, and they were not built.

Two of three seeds then still missed, at the jump and before the tower had counted two losses. The backlog's limit is now a quarter of the slack instead of half, and one loss enables the retry. Seeds 1 to 4 have 99.92 to 100%.

**256 features and 64 classes together** have 99.897% on daemons, and 99.65% in a shorter run of one tower. The last level that passes takes 184 bytes a row, which leaves few copies, and the link loses 0.2% of the exchanges.

## Compatibility

The levels are in the content hash, so the core writes them only after the fleet's format has been raised. A hub of 0.4.3 that was absent then still loads the generation.
It reads a coarse body as 255 compact rows that are too short, and answers none. A capability in the key exchange was considered. It would have left a race with
a machine that changes its release while a batch is in flight.
