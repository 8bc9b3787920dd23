# Compact escalated rows

## Problem

At 2,000 decisions/s with 40% escalated, rows of 128 and 256 float32 features need 3.3 and 6.6 Mbps of a 2 Mbps link.

## Options

Lossless packing is not enough. Zstandard at level 19 on the byte planes of 1,000 rows leaves 81 to 82% of the
simulator's rows at every width from 32 to 256, and 42% of the traces. A datagram holds only a few rows.

Fixed point on a grid per column, measured on about 5,000 escalated rows that the grids were not fitted to. Each cell is
the share of changed hub actions, and the change in log loss on real labels:

| Rows | 4 bits | 6 bits | 8 bits | 10 bits | Bytes at 8 bits (exact) |
| --- | --- | --- | --- | --- | --- |
| Traces, 32 features | 4.5%, +1.1% | 1.0%, -0.03% | 0.11%, +0.05% | 0.06%, 0.00% | 33.1 (129) |
| Simulator, 32 | 14.6%, +1.7% | 3.2%, +0.09% | 1.07%, +0.01% | 0.20%, +0.01% | 33.1 (129) |
| Simulator, 64 | 12.3%, +2.4% | 2.7%, +0.14% | 0.61%, +0.03% | 0.10%, 0.00% | 65.3 (257) |
| Simulator, 128 | 12.7%, +2.1% | 3.1%, +0.11% | 0.68%, -0.03% | 0.21%, 0.00% | 129.6 (513) |
| Simulator, 256 | 10.2%, +1.3% | 2.4%, +0.06% | 0.49%, 0.00% | 0.11%, 0.00% | 258.1 (1,025) |

The simulator's 8-bit rows compress to no less than 93%, so entropy coding was not built. Neither was float16: it
overflows on kbit/s, and a 16-bit grid has the same size and shares the code.

A grid spans the 0.1% to 99.9% quantiles. Other values get an escape code and follow as float32, so drift costs bytes and
not accuracy. Sending such a row exactly instead would quadruple up to 40% of the rows at 256 features. A column of
integers has a step of at most 1, because a float input may be an ID; wide integer counters then cost 5 bytes.

On one shared EPYC core, encoding four rows takes 7 to 11 µs (3 µs exactly), and decoding 64 requests of four rows
38 to 81 µs (18 to 32 µs), for 32 to 256 features. Six bits cost about twice that, so they must pass at half the limits.

## Validation on few rows

The core may have 100 escalated rows of a decision type. A count of changed actions then has a standard error of one
point, which cannot separate 1% from 2%. The check instead treats the margins of the quarter of rows nearest to a tie as
uniform, and sums the probability that each row's error crosses its margin. It predicted 0.74 to 0.98% at 8 bits for the
worse decision type in the cases above, and selected 8 bits in 49 of 50 samples of 1,000 or 12,000 rows, and 9 bits once.
The loss is the Kullback-Leibler divergence over the entropy, which needs no labels.

## Location

The grids take 3 bytes per column in each gate. As a blob of the model spec they would be sent less often, but every refit
would change the spec of an unchanged 2 GB hub model. Gates already reach towers, workers, files and the checker.
