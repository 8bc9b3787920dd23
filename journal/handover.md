# Restarting a tower without losing a request

## Problem

A tower of 0.4.3 answered nothing for 0.6 to 2.1 s at each restart, and its clients lost their connections. With the dense 40 MB model, a crash cost
`RestartSec=1` and then 1.15 to 1.4 s. [The manual](../docs/restarts.md) has the current figures. Those below are from a host with a load average of 45 to 90 on 32 CPUs.

## Who starts the new process

| Option | Result |
| --- | --- |
| `systemctl restart` overlaps the two processes | Not possible. systemd ends the old one first, and a process cannot tell a restart from a stop. `KillMode=process` would leave it outside systemd's control |
| A second unit that outlives the restart | Not built. `journalctl -u`, `CPUAffinity=` and every existing drop-in would name the wrong unit |
| A supervisor process, or SIGHUP to the tower | Not built. The child would keep the old unit's command line and sandbox, and systemd 252 could not report a failed reload |
| `ExecReload=` starts the successor, and the old process sends `MAINPID=` at its commit (chosen) | The command's exit status is the result. systemd serializes reloads |

`restart` still had to lose nothing. The old process writes the messages of a handover into a socket pair, and stores the other end with `FDSTORE=1`. The next process reads them
with the same code. Under systemd 252, that lost 0 of 14,000 requests, and 1,216 were late. It is not used after a crash: an immediate error is of more use to a radio stack than a
late answer, and the state of the streams has died with the process.

A second start without an option still fails. Otherwise two supervisors would replace each other's process forever.

## Connections

| Option | Result |
| --- | --- |
| Pass only the listeners, and close the connections | A request that crosses the close is lost, and neither a native client nor a POST repeats it |
| A frame that tells clients to reconnect | Existing clients do not know it |
| Pause all reads until the escalations have ended, and then pass everything | The pause lasts up to 57 ms, and the local deadline is 20 ms |
| Pass each connection when it is between two reads (chosen) | No pause. The old process sends its last responses through the new one, because two writers could interleave partial frames |

aiohttp's parser state cannot be exported, so an HTTP connection moves between two requests, together with the bytes that were read past that boundary.
Three handovers with 1,800 idle connections took 0.4 to 0.6 s from the commit to the exit. Clients of 0.4.3, both C clients and 12,500 new connections saw no error.

At first the successor adopted one connection in about five iterations of its event loop. Under a saturating HTTP load on 32 connections, 7 to 9 answers then took over 60 ms.
It now reads 16 connections in each iteration, and 0 or 1 do.

There is always a last message. A successor that hangs between its last status and the commit is treated like one that hangs just after it. An acknowledgement would
only move that window, so everything that can fail, including aiohttp's routes, is done before the last status.

## Disk

The successor changes no file until the old process has exited, which it sees as the end of their stream. Jobs and threads cannot be cancelled, so no earlier signal proves that
the writes have ended. The lock's descriptor is passed, so that no third process gets it in between. `monotonic_generation` needs three rules:
the commit compares the generations without suspending, the old process activates nothing afterwards, and the new one activates nothing before the exit.
A successor whose predecessor dies first serves only what the watermark permits, as at any start.

The successor reads the stored settings long before it may write them. It compares the files before the commit and after the exit, and gives up if they have changed, because it would overwrite a revocation.

## Link

| Option | Result |
| --- | --- |
| Pass the session keys | Not built. Two processes with one key must never repeat a nonce, and the replay window would refuse the old one's retries. It would also not show that the new release can reach the hubs |
| Buckets in shared memory | Not built. Each exchange would take a lock that a stopped process can hold |
| Two whole budgets | Over 120% of the budget in a window (`test_handover_budget.py`) |
| The old process lends its sync and handshake classes (chosen) | Escalations keep their rate and their burst. Six key exchanges take about 2 s at 2 Mbps |

Empty buckets at a start are not enough for a strict bound: responses to the previous process can arrive after the new one's buckets have filled. Half of the sync share pays for them for 20 s.
The test shows the bound from 0.3 Mbps up, with greedy senders. Below that, and while a tower lends its sync share to guests, only the empty buckets apply.

A hub replaced a tower's older of two sessions, which after one failed successor is that of the serving process. It now keeps three, and replaces the least recently used.

## The successor's CPU time

Both processes share the unit's quota of one core in 10 ms periods. The dense tower at 2,000 decisions/s, three runs each:

| Successor | Time throttled per handover | Confident rows over 20 ms |
| --- | --- | --- |
| Paced like the background process, on any CPU | 547 to 594 ms | 197 to 281 |
| Also on the tower's CPU, under SCHED_IDLE | 170 to 302 ms | 13 to 143 |
| Also paced before its first import, and the old process exits on the new one's CPU | 68 to 187 ms | 0 to 51 |

The guess was that pacing alone would do. But the kernel hands out the quota in 5 ms slices per CPU, so a process that runs for 1 ms elsewhere still takes half a period.
The interpreter's own start, about 15 ms, remains unpaced.

Two mistakes that the first tests missed: the background process inherited the single CPU, and after the fork of `--detach`, `threading` still had the parent's thread ID, so the tower would have stayed under SCHED_IDLE.

## Start-up time

| Part | Before, ms | After, ms | Change |
| --- | --- | --- | --- |
| `RestartSec` | 1,000 and more | 10 to 160 | 0. With 10 ms it took 60 to 280, because systemd coalesces timers within 250 ms |
| Imports | 550 to 790 | 470 to 580 | No garbage collection meanwhile. aiohttp loaded the public certificate authorities twice, for about 100 ms |
| Dense model | 530 to 630 | 195 to 255 | In the main process instead of the paced background one. One read with SHA-256 replaces two reads and two CRC passes |
| The lower bound | Under 10 | Under 10 | A crash keeps the watermark, so no hub is asked |

What is left of the imports: aiohttp 77 ms, NumPy 47, ONNX and its runtime 70, cryptography 30, the project 80, the standard library and msgspec 75. Importing aiohttp later would help only the native socket, and would stall
its first decisions. A supervisor that forks a preloaded process would save all of them, except when it is itself killed. It was not built.
The tower no longer imports aiohttp. LiteRT's conversion then took back that gain: on a busy host, the imports take 0.40 to 0.55 s, reading the model 0.10, and converting it about 0.2.
The largest imports are NumPy with 72 ms, cryptography with 46 and ONNX Runtime with 34. The last cannot wait for its first use, because it holds the interpreter lock while it loads.
A converted model in the run directory would save the 0.2 s for 10 MB of memory, and would still leave the gap near 1 s there.
The dense model misses the target by up to 0.25 s on such a host. That supervisor, or answering with the fallback model while the tower model loads, would each close the gap.
