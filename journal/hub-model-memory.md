# Loading, freeing and evicting hub models

## Freeing

ONNX Runtime destroys a session with the interpreter lock held, and glibc unmaps its weights in that call. A probe thread that
allocates every 0.5 ms measured these longest stalls, for a 480 MB float32 model in two cycles:

| Allocator | Freeing | Trimming afterwards | Peak memory |
| --- | --- | --- | --- |
| As before | 37 to 78 ms | | 2.0 times the model |
| No unmapping; a second thread loads; 16 MB matrices | 1 to 3 ms | 2 to 86 ms | |
| The same with 70 MB matrices | 80 to 92 ms | 1 to 114 ms | |
| No unmapping; the main thread loads | 0.6 to 1.5 ms | 0.8 ms | 2.3 to 2.5 times |

A secondary arena cannot hold a block above 64 MB, and maps it regardless of the settings. Only the main arena can, so the main
thread loads and another thread serves. `malloc_trim` then returns the memory without the interpreter lock, and locks an arena
that the serving thread does not use. The cost is a higher peak. Other C libraries ignore the settings.

On daemons, six imports and three unloads of the dense 100 MB int8 model missed none of 7,314 escalations. The earlier code
missed none either: that model frees only 25 MB.

A dense 480 MB float32 model is too slow to serve, so the hub stage loads it, rejects it and frees it while a 19 MB model answers 1,200 rows/s.
With one CPU for each hub machine, three runs missed none of 186,415 escalations, and no call took over 20 ms. With all three machines on
shared CPUs, one run missed 60 of 130,794 during the load. Another missed none, but one worker stalled for 221 ms. The probe alone showed no
stall above 15 ms with the same trial of three threads, so the machines' concurrent trials are the suspected cause; that was not confirmed.

## Eviction

A worker at its memory limit loaded no further generation, because residency was limited only by count. Under a cgroup, a failed
allocation is a kill, so the pool estimates each load first. The installer evicts when a load is refused or fails for memory.

The first estimate, 2.6 times the model, came from the table above. A 40 MB model needed 3.1 times, and the kernel killed the
worker. With 3.25, a machine limited to 330 MB and one with an address space limit each loaded eight generations and a rollback
without an exit. The first load of a new structure can need 5 times the model, if it also tries several threads.

A generation never evicts a more urgent one, so two cannot evict each other in turn. The most urgent other generation always
stays, because a model may fit on no machine.

## Scrubbing

Hubs hashed all resident models every 120 s, from the time when workers mapped the files. Workers now verify private copies, so the
scrub only finds damage to the disk. It hashes 64 MiB per interval, which covers 12 GB in about six hours.

## GPU streams

Some PyTorch versions free a stream's cuBLAS workspace when any graph that it captured is destroyed (pytorch/pytorch#193402).
All generations shared one capture stream. Each runtime now owns one until its graphs are reset. No GPU was available, so this
and its test have run only on the CPU device, which has no streams.
