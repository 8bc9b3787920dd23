# Who sets a decision's label

## Problem

The tower read its clock, labelled an answer `local`, and wrote it. A stall between the reading and the caller made the label
false. Over HTTP it was worse: the deadline started when the tower decoded the request, so the time in the kernel was free.

The experiment stops a real tower with SIGSTOP for 100 ms, 200 times, under sequential single-row clients. Each client times
its own calls. Each figure is one run, on a busy shared machine:

| Client | Wrong labels before | After | Pauses answered in time by the client's own fallback |
| --- | --- | --- | --- |
| `TowerClient` | 6 | 0, 0 | 63, 64 |
| `AsyncTowerClient` | not run | 0, 0 | 53, 50 |
| Version 1 (the client of 914ac29) | 6 | 4, 3 | none |
| HTTP | 146 | 2 | none |

In the other pauses the tower had not computed the row yet, so the result is a late fallback. Only a model inside the client
could avoid that.

## Options

| Option | Result |
| --- | --- |
| Larger margins at the tower (they were 8 and 10 ms) | No margin covers a 100 ms stall, and the 10 ms made 45 ms links unusable. |
| The client relabels late answers | Labels become true, but a late `escalated` has no local answer to fall back to. |
| The tower sends the local answer of an escalated row at once | Chosen. The provisional record is already labelled as a timeout, so falling back means returning it. It shares the write of the batch's confident rows. |

A call returns its rows together. Labelling each row by its own arrival would keep more of them `local`, but the caller gets
them later, so the whole call has one age. Converting 1,000 rows takes milliseconds. The call therefore reads the clock again
after the conversion, and repeats it if a deadline has passed.

## The kernel's receive time

`SO_TIMESTAMP` needs `recvmsg`, and uvloop reads the socket itself. `TCP_INFO` has the age of the last received data, in
kernel ticks (4 ms on this machine), for one system call. That alone took HTTP from 146 to 13. Encoding the response before
the last clock reading gave the figure in the table. The rest are pauses between that reading and the write.

To shorten that interval, the tower now prepares all bytes, reads the clock and makes the system call itself, for each HTTP or
version 1 connection. Wrong labels in runs of 1,000 pauses, at a machine load of 20 to 34 on 18 CPUs:

| Client | Wrong labels |
| --- | --- |
| Both Python clients, and HTTP with the documented check of its own clock | 0, 0 |
| Version 1 | 0, 2, 4 |
| HTTP, with a coroutine return between the reading and the write | 4, 5 |
| HTTP, with one function call between them | 8, 6 |

The last step gained nothing, and the cause of the remaining cases was not isolated. A server cannot make the reading and the
write atomic, so HTTP responses carry the local answer, and the caller can apply the rule itself.

Unix stream sockets have no receive timestamps. A native request without an issue time still counts from the tower's read.

## CPU time

`bench tower`, small model, against 914ac29 running at the same time on the same CPU (0.10 to 0.14 core):

| State | CPU time |
| --- | --- |
| Provisional records, the vectorized gate with its scorer, blending, outcome scoring and the link scheduler | +39% |
| Poll every 7 ms instead of 5 | +17% |
| 8 ms, and no `np.errstate` per batch | +11%, +17% |
| The gate as a plain loop | +11%, +13%, +15% |
| Small savings in row construction, the model call and the link, not measured separately | +6%, +8%, +9% |
| The clock check at each write, and later the replay of recent requests | +13%, then +12%, +16%, +17% |
| Not adopted: a 10 ms poll | +6%, +7%, +10% |

The profile was flat. With cold caches each NumPy call cost about 0.7% of the tower, and wake-ups cost 40%, so only the number
of batches mattered. The smaller margins pay for the longer interval: 9 ms of the local deadline remain for a stall, instead
of 7. The price is latency: p99.9 of local answers rose from 7 to 9 ms to about 11 ms. The interval exceeds a sixth of the link's slack
only where 32 ms of slack remain.

The target of +10% is missed. The 10 ms poll meets it, but in the one run with host stalls it had 237 late local answers against 41
for 914ac29, and 99.92% on-time escalations against 100%. At 500 decisions/s, the +6% state used 3% less than 914ac29.
