# Imports travel as packages

## Problem and roofline

A dense 40 MB import needed 470 s to reach 150 towers on a 150 Mbps access link, which allows 320 s. The transfer ran near the link's limit, so only
fewer bytes help. Towers serve that model in int8, and discard three quarters of what they download.

With 9.4 MB, a canary needs 38 s on its 2 Mbps, or 44 s with headers and rows. The hub stage takes 3 s and the canary trial 60 s, so no tower can have it before about 107 s.
The access link needs 75 s for all towers, or about 95 s with headers. The trial hides that if [canaries go first](download-scheduling.md).

## The codec

Megabytes for a model of 40.2 MB that PyTorch trained for 2,000 steps, and for the difference of two fine-tunes of it:

| Served as | Full | Light fine-tune | Heavy fine-tune | CPU seconds to round, encode, decode |
| --- | --- | --- | --- | --- |
| float32: the bits, by byte position | 33.7 | 31.3 | 32.6 | 0, 0.16, 0.17 |
| float16 | 17.1 | 14.6 | 15.6 | 0.16, 0.11, 0.07 |
| int8 | 9.5 | 5.6 | 7.1 | 0.15, 0.04, 0.09 |

Random uniform weights take 10.1 MB in int8, so the lab now trains its dense model. 1,000 steps of its NumPy AdamW give 9.4 MB. Its first fine-tune had a difference
of only 3.0 MB, which would have flattered the result; ten times the learning rate gives 6.2 MB. A grid of 4 bits changes actions, and was not built.

On 9,600 rows, the logits of the rounded model equal the original's bit for bit, in both int8 runtimes. A column's largest weight has code 127 and no dither, and
`fl(fl(127 s) / 127) = s` for any `s` that is itself a rounded quotient by 127. So the scales survive, and rounding is idempotent.

**The dither.** Served log loss after drift, in generations 0 to 3:

| Learning starts from | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| The published weights | 1.0723 | 0.5580 | 0.5091 | 0.5004 |
| The grid | 1.0723 | 0.5600 | 0.5095 | 0.5013 |
| The grid with a dither (chosen) | 1.0723 | 0.5581 | 0.5091 | 0.5005 |

The dither comes from SHAKE-128, because NumPy does not promise its distributions' streams, and is seeded by the scales, so that layers do not share their errors.

## Where the model is rounded

| Option | Result |
| --- | --- |
| A stored int8 dtype | Every reader of tensors changes, nodes of 0.4.3 cannot load it, and it cannot learn |
| Sites download the grid, and the exact residual later | The link stays full for as long as before, and a patch needs the exact base |
| `publish` rounds | It saves no more on the slow links. The core's check of int8 on the fleet's rows would compare the rounded model with itself, and pass a column that one outlier has rounded to zeros |
| **The core rounds after its validation, and stores ordinary float32 tensors** | Chosen. The package is then only a lossless encoding: old nodes, archives and `export` read the tensors, and any failure falls back to them |

One package per model, instead of one per tensor, also saves a round trip for each of 95 small tensors. Its records are decoded as they arrive.

## Results

The figures and their commands are in [performance.md](../docs/performance.md#transfers).

- **Towers.** With the same links, a new model takes 130 s and a fine-tune 110 s. The canaries run it after 52 and 39 s, so the 60 s trial is now the largest part.
  By itself, the package gave 166 s in a prototype with equal rates for all towers. All four runs had late fallbacks, 26 and 13 in the two that were counted, and those two had host stalls of 150 ms.
  Most hit several towers at one instant, which suggests the host, but they were not traced. The load is 20 decisions a second, because 150 dense models share one machine's memory.
  The scenario first had the 4 s partition of `rollout_storm`. In a run of 170 s that alone takes half of the allowed misses, and the target names no fault, so it was removed.
  With 25 towers, the one canary had too few decisions at 20 a second, and the trial added two more: 172 s.
- **A 2 GB hub model** in int8 is on the hub's disks after 54 s instead of 225, with random weights (504 MB). Loading and timing it takes 25 s more. In float16 it would have
  857 MB and need **92 s**, by computation: a float16 weight has 13.6 bits of entropy, and the hub's budget delivers 9.3 MB/s.
- **The core's CPU.** 60 hubs at that rate leave each of two sites 3.5 ms per MB. A site needed 6.1. Half of it was a thread switch, a file read and a CRC for each chunk of 208 kB.

| One site on one CPU, 30 hubs, 150 MB | ms per MB | Seconds; one hub alone needs 15.9 |
| --- | --- | --- |
| A read for each chunk | 6.1 | 28.0 |
| Segments of 2 MiB, shared for 20 s (chosen) | 3.5 | 16.8 |
| The same with chunks of twice the size | 2.9 | 16.9 |
| Four times | 2.6 | 18.0 |

Larger chunks need larger bursts, which the budget pays for, and machines of two releases would disagree about chunk boundaries. What remains is TLS, copies and aiohttp.
The site is 94% busy in that run, so beside the polls and reports of 9,000 towers it will again be slower than the links.

## Between core nodes

The leader uploaded every changed tensor: 2 GB for a learned generation whose patch has 70 MB. It now uploads the patch or the packages, and asks the peer to compute
the tensors with the code that towers use. It then uploads whatever is still missing, so a failed computation costs only time. The third node does the same after the commit.

For a 40 MB int8 model, each peer receives 1.4 MB instead of 41.7 for a fold, and 9.1 MB instead of 40 for an import. At the default 1,000 Mbps that does not shorten the commit:
`bench core --hubs 2` took 9.0 to 11.2 s without it and 9.9 to 11.7 s with it, in two alternating runs of two rounds. The gain in time needs a slower link or a larger model, and was not measured.

## Costs

- An import of 2 GB takes the core about 20 s longer. It then has the upload, the rounded copy and the packages on its disk, and the last two in memory.
- Packages stay with their generation on core nodes, hubs, archives and backups: 24 to 42% more for an int8 import, and 84% more for a float32 one. `plan` does not count them.
- The lab's lookup table was not incompressible: its exponents would have saved 19%. It now has random exponents.
