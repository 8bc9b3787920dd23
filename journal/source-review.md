# Checking the code against its platforms

The fault tests inject what their author expected a platform to do: flipped bits, truncation, `ENOSPC`. They cannot find a
wrong expectation. So each use of a platform was read against its documentation or source, and tried where that was possible.

## Linux

Sources: man-pages 6.03, and `vfs.rst`, `sched-bwc.rst` and `cgroup-v2.rst` of Linux 6.1.

| The source says | The code | Result |
| --- | --- | --- |
| `read` returns `EIO` on a low-level error | Expected damage to return wrong bytes | **Fixed.** One such file blocked a hub's recovery, a tower's outbox or a download forever. It now counts as corrupt |
| A writeback error is reported once; the next `fsync` returns 0 | Retried the `fsync` of a download, after hashing it from the page cache | **Fixed.** The download is discarded. `write_file` always used a new file |
| A directory entry needs its own `fsync` | Did so after each rename, but counted any blob that it found as durable | **Fixed.** A blob is synced at its first use. The authority's parent directory is synced too |
| `rename` is atomic within one mount | Temporary files are under the same root | Matches. A restart now deletes them; those under 10 minutes old used to stay |
| `SO_RCVBUF` is capped by `rmem_max` | The install steps raise it | Matches |
| `SO_SNDBUF` defaults to `wmem_default` | A worker drops replies that do not fit | Left. Of a burst of 512 replies behind a `tbf` queue, none was dropped at 100 or 300 Mbps, and 33 to 65% at 10 Mbps. Loopback cannot show this |
| `recvmmsg`: `MSG_WAITFORONE`, a broken timeout. `sendmmsg`: partial sends, at most 1,024 messages | Passes no timeout, and continues after a partial send | Matches |
| `SIOCGSTAMP` must not be mixed with `SO_TIMESTAMPNS` | They are on different sockets | Matches |
| cgroup v1 refuses a quota above an ancestor's | Raised `EINVAL`, which would end a lab run in a limited container | **Fixed** |
| cgroup v2: no internal processes; a migration needs the common ancestor's `cgroup.procs`; burst at most the quota | Uses an ancestor that delegates `cpu`, and checks that file | Matches; a later run found one bug ([lab-scheduling.md](lab-scheduling.md#quotas-on-cgroup-v2)). systemd's `CGROUP_DELEGATION.md` reserves such a group for systemd; the lab accepts that for the length of a run |

## systemd

The units were read against `systemd.exec` and `systemd.kill` of version 252. That version then ran them in a container, with
the package installed from its wheel: two sites, a witness, a hub and a tower.

Publishing, escalation, a learned generation, an ONNX import, a restart and SIGKILL all worked, and no child process was left.
A member of the group could use the client socket, and another user could not. The container had no `cpu` controller and no
`CAP_SYS_RESOURCE`, so `CPUQuota` and `LimitNICE` were parsed but had no effect.

One mismatch: the docs recommend `--watermark-directory` on NVRAM, which `ProtectSystem=strict` makes read-only. The tower
failed at each start. The docs now name `ReadWritePaths`.

## Others

| Platform | Checked | Result |
| --- | --- | --- |
| etcd 3.4 | Raft's `MustSync` ignores the commit index, and `--force-new-cluster` discards entries above it. The compaction and membership flags | Matches; this is why each state is followed by a barrier write |
| SQLite 3.40 | `synchronous = EXTRA` syncs the journal's deletion | Matches |
| ONNX Runtime 1.32 | An `OrtValue` does not copy its array. `ORT_DISABLE_TELEMETRY` must be set before initialization | Matches: the session keeps its arrays, and the commands set the variable before any import |
| Open Inference Protocol | Paths, and the request, response, metadata and error objects of `inference_rest.md` | Matches. `platform` is our own name |

## Reading the protocols

The delta, link, sync and lab code was read line by line at the same time. The vote, budget and credit rules showed no error.

- A tower ended when its runtime rejected a model, and again after each restart. A failed activation also blocked the
  download of later generations. The simulation loads every model successfully, so it could not find this.
- A restarted hub machine retried such a generation every second, in place of garbage collection.
- The checker's local percentile left out the slowest rows ([checker.md](checker.md)).
- Left: the ledgers of folded IDs grow by one entry per tower restart, and each hub downloads the core's with every
  generation. At about 35 bytes an entry, 100 restarts of each of 9,000 towers would make that about 30 MB. It was
  measured later ([core-load.md](core-load.md#growth-of-the-ledger)).

## Reviewing the overload and batching changes

The changes after `52b2f73` were read by a reviewing model that wrote none of them.

| Subject | Check | Result |
| --- | --- | --- |
| Unmapping library pages | `smaps_pte_entry` in `fs/proc/task_mmu.c` counts a swapped page as `Swap`, not as `Anonymous` | **Fixed** in `54b56e9`: `MADV_DONTNEED` could have discarded swapped relocations. `17f3722` removed the unmapping, which lowered the resident set but freed no memory |
| Calibrating a hub model | It ran outside the loader's error handling | **Fixed** in `2f8c395`. One exception would have blocked the loading of all generations |
| Refusing requests that are about to expire | A chunk is opened twice | The replay window admits each counter once, so no response nonce repeats |
| Hub MLPs as convolutions | Compared with `Gemm` for 0 to 299 rows, and with NaN and infinite features | Logits differ by at most 6e-6, and a non-finite value stays in its row. The benchmark's peers use the same graph |

These changes to the lab's method were judged by reading, without a rerun.

| Change | Verdict |
| --- | --- |
| `avalanche_overload` uses a recurrent model at the avalanche's own load | Closer to the target's wording, but easier: a call has almost no fixed cost, and the load is 3.5 times lower. Accepted because `memory_bound_overload` keeps the old workload. Report both, and compare commits only within one |
| Capacity is timed on the hub's CPUs, before and after the load | As strict: it takes the best batch size and the higher timing. It misses a change of CPU speed during the load |
| More load processes; responses are read every 0.3 ms | As strict: the rates are unchanged, and latency still counts from the scheduled time |
| Idle loops run in an idle cgroup, and in more scenarios | Accepted as a stated condition. Quotas and throttles still apply. A tower's own hardware does not poll |
| The full-collection threshold grows with the towers in a process | Accepted. A process with one tower is unchanged |
| The flood pins 53 towers to each CPU | Accepted. Faults, load and limits are unchanged, but tower quotas never throttle |
| A tower waits only 30 ms while its heartbeats are unanswered | Not a change of method. The earlier fallback still counts as a miss |

Rows three to six improve the lab's figures, not the product.
