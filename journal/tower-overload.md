# An overloaded tower sheds by work, not by age

**Problem.** With the dense model, 2,000 rows/s and a quota of 0.25 core, 0 of 30,000 calls were on time, and the median answer took 5 s. The tower
computed expired rows in arrival order, and stopped reading a connection at 128 queued rows, so the backlog was in the socket, where nothing could shed it.

## The rule

| Option | Result |
| --- | --- |
| Refuse rows that are 12 ms old | 68% on time in a prototype. After any stall it also refuses rows that a small model would answer within a millisecond |
| A short limit during an "overloaded" mode that ends 100 ms after the last shed row | Not built. One stall would keep a client with periodic bursts of 200 rows in that mode for good |
| Keep expired rows until the model is idle | Not built. Shed rows would wait 40 ms for their answer |
| **Keep the newest rows that fit a time limit, which falls from 35 to 10 ms while the model has no idle time** | Chosen. It needs no mode, and a burst on an idle tower is computed whole |

Without a fallback model, one `OVERLOADED` row fails the client's whole call. Shedding by rows would fail every batch, so the tower then sheds whole requests.

## What each change gained

Single runs with the dense model, unless stated.

| Change | Effect |
| --- | --- |
| Empty the sockets and shed | At 0.25 core, 45% of the calls on time instead of 0%. The capacity there was about half of the load |
| Wait for a due hub answer before a long call | At 0.25 core, a call takes 30 ms, and the answer expired in the socket during the next one. On-time escalations of computed rows rose from 3% to 87 to 95% |
| The fallback model | Rows answered within 60 ms rose from about 50% to 99.9 to 100% |
| The mean step time without the longest, instead of the median | A quota suspends only every third step of a small model, which the median ignores. Kept for that reason, but at 0.1 core it showed no clear gain: 86% and 2% answered before, 61% and 18% after, at two loads |
| Finish one large request of a cheap model | A call of 7,000 rows had 6,000 shed and still took 210 ms, mostly in the client |
| Batches of 16 rows when a call exceeds 15 ms | Rejected. It cost 17% of the capacity, and late rows stayed between 0 and 0.4% |

The bookkeeping costs 2.4 µs per model call without an overload.

## HTTP

A single-row request costs 0.4 to 0.6 ms in aiohttp, four times the dense model's row. At 1.4 times the capacity over 900 connections, 9% were on time, and at twice, under 1%.
Only a refusal before the parser is cheap enough, so these requests get 503 and no fallback answer.

| Signal and limit | On time at 3,500 requests/s, with a capacity near 1,700 |
| --- | --- |
| None | 21/s |
| The age of requests when they are read | 12/s. With a bounded pool, requests arrive in waves, and each wave's first ones are young. It also refused a third of a load of 10-row requests that had been 97% on time |
| A token bucket, adjusted every 100 ms | 688/s. It oscillated |
| **A limit for each loop iteration, adjusted by each answer's latency** | 1,150 to 1,580/s |

The 0.2 s before the limit starts keep bursts, stalls and closed-loop clients from getting refusals. A load that hovers around the capacity still has 20 to 25% late answers.

With the [listener on httptools](http-api.md#httptools-again), 3,500 single-row requests/s are no overload, and 7,000 are answered through the fallback model. The refusals remain for
higher rates. They now follow the parsing of the head, which is a cache lookup.

## A cheap model

At twice its capacity, the small model kept 60% of it. To keep 80%, a shed row may cost a sixth of a computed one, which is 1.6 µs. Each step shed about 90 rows with some 40 NumPy calls.
A cheap model now sheds down to half of the limit, so that one call takes the excess of several steps. Computed rows/s at 200,000 offered, in two alternating pairs, with a capacity near 100,000:

| Rows per frame | Before | After |
| --- | --- | --- |
| 16 | 77,900; 65,300 | 96,500; 77,800 |
| 1 | 75,600; 61,700 | 83,000; 64,500 |

The second pair ran while the host was slower, and its capacity was not measured. Splitting single-row frames costs another 0.4 µs for each row. A regular expression that matches a whole run of
frames might halve that, and was not built.

## Priority

`nice` affects only the calling thread, but later threads and a restarted training process would inherit it. `SCHED_RESET_ON_FORK` prevents that.
Niceness has no effect between control groups: beside four busy loops in other groups, the tower got 0.2 core, and 0.51 with a hundredfold weight.
`CPUWeight` alone would have done nothing either, because systemd puts a template's instances into a slice of their own.

## A wrong guess

The first scenario showed shedding for seconds after the overload, and the decision log's backlog was the suspect. The cause was the lab's default bursts of three times the rate, which
exceed the capacity. With a steady load, no row is shed from 0.2 s after the overload.
