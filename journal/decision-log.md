# The decision log and outcomes by ID

## Problem

A customer complains about a handoff yesterday at 14:03, and nothing could say what the tower had decided. A client also had to keep each
row's features until it knew the label. The log may cost 5% of a tower's CPU time, which is about 7 ms a second with the small model.

## What a decision's ID is

Clients chose request IDs, and all counted from 0.

| Option | Result |
| --- | --- |
| The tower assigns an ID | The decision record has one spare byte. It needs a second record layout, a negotiation, and agreement between two processes during a take-over. Not built. |
| An ID counts only on its connection | An outcome after a reconnection, or from another thread, would fail, and an operator has no connection. Not built. |
| Clients start at a random value | Chosen. The decision record is unchanged, and a provisional answer has the ID too. |

The start is below 2⁴⁸, because spreadsheets keep 15 digits. The C client spends 8 bits on its slot index, so two C clients at the peak rate
overlap within the outcome window with a probability near 2⁻²⁴ (computed). An ID that occurs twice in the window is refused. That check misses a
client that counts from 0 when its own decision has expired and another client's has not, so IDs below 2³² are refused as well.

An ordinary outcome frame is refused as a whole. With IDs, that would lose 1,023 good labels for one expired ID, and the C client does not wait to retry.
The good ones therefore count, and a repetition has no effect.

## Storage

| Option | Result |
| --- | --- |
| SQLite | Its journal writes pages twice, so the daily limit would be an estimate, and one damaged page can cost the whole database. Not built. |
| One synced file for each batch | 17,000 files a day, each with two syncs. Not built. |
| Appended Zstandard frames, one file for each priority class, and an index of JSON lines | Chosen. Deleting a class, or the inputs, is deleting files. |

The index counts every decision, and a query calls whatever it cannot read dropped. Limits, deletions, failed writes and damage thus need no accounts of their own.
Only a crash loses decisions without a count, so the next process marks that interval.

The daily limit is a leaky bucket. A counter for each calendar day would silence the log for the rest of a busy day, and a clock step would reset it.
The index stores the bucket's debt. With its credit instead, a raised limit would take hours to have an effect.
Files are named by the wall clock's hour and deleted by their sequence number, so a clock step neither hides nor deletes records.

Rows are transposed into byte planes before compression. Sizes of 8,400 rows of 32 inputs, which have 1,075 kB:

| Variant | Simulated inputs | Real traces |
| --- | --- | --- |
| Planes, level 1 (chosen) | 960 kB in 3.1 ms | 505 kB in 4.4 ms |
| No planes | 962 kB in 1.6 ms | 413 kB in 5.1 ms |
| Planes, level -1 | 996 kB in 3.0 ms | 643 kB in 4.0 ms |
| Planes, a window of 8 kB | 858 kB in 3.4 ms | 405 kB in 4.7 ms |

The guess that planes always win was wrong for inputs. The small window makes escalated records 6% larger, and those are what the default limits must hold, so all parts use one setting.

## CPU time

Timers around the log's functions, in the small run of `bench tower` (30 s, 0.13 to 0.15 core). They include their own cost, and omit the decoding of a job's arguments.

| Design | Event loop and disk thread | Background process | Share of the tower |
| --- | --- | --- | --- |
| Copy into columns after each model call | 148 ms | 49 ms | 5.0% |
| Queue references, and copy once a second | 98 ms, with a stall of 2 ms each second | 61 ms | 4.1% |
| Queue references, and copy after 16 calls | 116 to 134 ms, in passes of 0.3 ms | 39 to 45 ms | 3.9 to 4.1% |
| Queue the bytes that the model call has joined, and copy every 256 kB (chosen; scaled from 40 s) | 76 ms | 42 ms | 3.0% |

The first design was expected to cost 2 µs a call. With cold caches it took 20. In the second, `np.unique` imported a module at its first call, which is the rise in the
background process. Building rows from bytes instead of structured fields took a batch from 6.9 to 4.8 ms in a loop.

The timers understate the cost. Alternating runs of the third design with and without the log differed by 7.8, -0.7 and 7.7%, which is too noisy to judge. Two towers in one run,
of which one logs, gave 3.9% for the last design. With inputs they gave 6.1%, which misses the target. Compressing the inputs of ordinary decisions is most of the difference, and
no variant in the table above is faster on both kinds of data.

Three towers on one CPU under simultaneous loads resolve 0.3%. In six such runs without training, the defaults cost 3.3 to 4.2% and inputs 5.6 to 7.3%, with a median of 5.7%. `perf` puts 1.3 points of the
difference into the background process: Zstandard 0.5, the kernel 0.4, and copies 0.4. Joining a pass's rows before appending them gained nothing measurable.
A transposition in blocks of 256 rows would save 0.07 points, and level -1 about 0.1 for 27% more bytes. The target stays missed.

Compression runs in the background process, but writes have their own thread. That process has one thread, and a stalled append would block the jobs of a rollback.

## How a query reaches a tower

No node calls a tower. The release polls would deliver a query a second sooner, but a core site answers those only with a quorum. Reports reach both sites without one, and
already follow the tower to its standby. Their responses were empty maps, so release 0.4.3 ignores the new field. The report also shows the site which machine forwards the tower,
and both versions, so an old node is named at once instead of causing a timeout.

The answer is one resumable upload. With pages, each would wait for two reports.

The first scenario for a query in an avalanche violated `exactly_once` once. It had the default generation period, so a delta could not be folded before the run ended. It now has short periods.
