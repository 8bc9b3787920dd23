# From release to the last tower

A learned generation took 12.3 s to reach the last tower, of which the patch needs about 7 s on the link. A rollback, which moves
no weights, took 2.4 s. The rest was polling (up to 1 s at the hub, and 1 s at the tower for each of release, availability and
readiness) and work on 40 MB after the last byte. Faster polls would have cost idle traffic on every link.

The runs are small versions of `routine_rollout` on shared virtual CPUs, one run each. A figure is the last tower of one generation.

| Change | Towers, per process | Rollout | Rollback |
| --- | --- | --- | --- |
| Long polls at the core and the hub | 8, 1 | 8.7 s | 0.58 and 1.58 s |
| The rollback target stays in memory | 21, 7 | | 0.39 and 0.40 s |
| All changes | 12, 1 | 7.1 and 7.5 s | |
| All changes | 12, 4 | 7.6 and 7.6 s | |

With long polls, towers hear of a release after 0.09 s. A tower still sends one poll a second. It holds a poll only at a machine
that answered the last one, because a dead machine would otherwise hide a rollback for 1.75 s in each round. In the slower
rollback, 1.3 s went into reading the previous model under CPU pacing, so the tower now keeps it. That costs one model of memory.

## Patching while the patch arrives

14 towers, 7 per process. The variants of a column ran side by side.

| Variant | First comparison | Second comparison |
| --- | --- | --- |
| Version 0.1.0 | 11.6 and 11.9 s | |
| The previous patch code: copy early, apply at the end | | 11.3 and 10.7 s |
| Everything at the end | 12.9 and 13.4 s | |
| Copy, apply, hash and write as chunks arrive (chosen) | 10.4 and 10.5 s | 8.7 and 8.9 s |
| The same, one thread at a time and with smaller slices | | 9.1 and 10.1 s |

With one tower per process, the time from the last byte to activation fell from 0.7 to 0.2 s. A patch costs about 0.4 s of CPU,
half of it page faults. Seven towers that share one interpreter and one pacer cannot hide that within the download, and such runs
ranged from 8.6 to 13.8 s. On an 8-core virtual machine they ranged from 8.6 to 22 s, and the first generation was always the
slowest; slow first use of its memory is a guess that was not checked.

The overlap is not free there: the p99.9 of local answers was 25 ms, against 20 ms for the previous code and for one thread at a
time. With one tower per process it was 10 ms.

Two more changes were not measured alone. A hub offers a patch before it has applied it, and a download reads ahead of its disk writes.

## Damaged downloads

A checksum per chunk, stored beside the partial file, would double the writes of every download, and would miss a chunk that
arrived damaged from a peer's partial file. Every source already keeps a CRC for each 64 KiB block in memory. The receiver asks
for those only after its final hash fails, which is 2.4 KB for 40 MB.
