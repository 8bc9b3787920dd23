# Ordinary machines: name servers, time daemons, other builds

Each of these stopped the main job of 0.4.3 on real daemons, and none had a test, because all tests ran on one interpreter, one set of
library versions, literal addresses and an undisciplined clock.

## Name lookups

With the first of two name servers dead, glibc answers after 5 s. The lookup ran inside the handshake's 5 s timeout, so a restarted tower
got no session in 60 s. Reading found three more of the kind: the HTTP transport and the etcd tunnel had the same nesting, a pending lookup held the
tower's handshake budget, and each listening socket of a hub blocked the event loop on its own lookups.

| Option | Verdict |
| --- | --- |
| A longer handshake timeout | Rejected: it also bounds the error of the first clock estimate, and every renewal would still wait |
| aiohttp's cache | It covers only HTTP, and waits again after each expiry |
| c-ares | A further compiled dependency, which ignores `nsswitch.conf` |
| One cache for the process, refreshed in the background, with a thread for each pending name | Chosen |

Addresses are not stored on disk, so a node that starts while all name servers are down waits for one.

## Slewed clocks

At chrony's limit of 83,333 ppm, up to 14% of escalations missed. The offset grows by 83 ms a second, and a heartbeat measures it every 4 s.
Estimating the rate would still lose the seconds after each start and end of a slew, and a relative deadline cannot expose a request that waited in the network.
Both ends now count a session in `CLOCK_MONOTONIC_RAW`, which is not slewed. The wire format is unchanged, and the same run loses less than its limit of 3 points.

## Library versions

The lower bounds had never been installed. About 1,000 tests at the bounds, and the command line, showed three that were too low:

| Library | Failure | New bound |
| --- | --- | --- |
| msgspec 0.19 | The `memoryview` of a batch's sum had 885 bytes instead of 513, so the core refused every batch | 0.20 |
| Typer 0.15 to 0.18 | No `Literal` options | 0.19 |
| aiohttp 3.12 to 3.14.0 | The connection pool ignores the server name, so a request reached another node of the fleet at the same address | 3.14.1 |

A first probe of msgspec, whose message held only the `memoryview`, passed on 0.19 and was misleading. The main job does not show the aiohttp
failure; only the link tests did. CI installs a committed list, because resolving at each run would let indirect dependencies drift.

conda-forge's Python lacks `os.memfd_create`. Of the names that the product uses from twelve system modules, that is the only one.
A file in `/dev/shm` has 64 MB in many containers, and one in `/tmp` may be on a disk, so the product calls the C library.

## Optional parts

Catching the exception of a broken GPU is not enough: a driver can also abort or hang, and a worker that continued without the GPU would never
recover, which the old crash loop did. A worker therefore marks the initialization in its call record, starts without the GPU after two exits there,
and restarts once a trial process has loaded a GPU model. Those exits are no evidence against the model that was being loaded.

A kernel without `tcp_diag` answers as for a closed socket, so the tower used to blame the user's permissions. It now looks up a connection of its own to tell them apart.

## The default archive

The archive is outside the data directory, because the runbook empties that directory, and an archived branch has no other copy. It is set in the unit and not in the
fleet file, which nodes of 0.4.3 must still parse. A warning at a share of the disk says nothing about time, and extrapolating from the generation period
raises false alarms for short periods. The condition uses the bytes of about the last day. A learned generation of a small pair (hub width 32) added 18 KB.

## Arm

Under `qemu-aarch64` 7.2 as a Neoverse N1, ONNX Runtime crashed at import until the emulator's root had an Arm `/proc/cpuinfo`. Then 221 tests
of deltas, formats, quantization, serving and storage passed, none failed, and one training test was stopped for its duration. An emulated tower in an x86-64 fleet
decided, escalated, uploaded deltas and activated two learned generations.
