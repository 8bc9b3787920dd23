# The tower's HTTP API

A tower has 60 MB. It uses httptools and asyncio streams instead of aiohttp, and formats its own metrics. With the API under
load it has 56 to 57 MB resident. The price is 200 lines of HTTP handling. httptools skips the body of a request that offers
an upgrade to HTTP/2, so the listener parses such a request again without the offer.

`tools/measure_inference_api.py`, unmodified tritonclient, open loop at 2,000 decisions/s, three runs of 10 s each on a
shared machine:

| Load | Tower cores | p99.9 of all-local responses |
| --- | --- | --- |
| 1 row per request, one client process | 0.66 to 0.70 | 33, 35, 155 ms |
| 1 row per request, four client processes (worst of each run) | 0.71 to 0.73 | 16, 16, 18 ms |
| 10 rows per request | 0.31 to 0.32 | 7 ms |

The first row looked like a stall in the tower. Splitting the same load over four processes removed most of it, so it was
mainly the client. A profile of the tower is flat: a third in the event loop, and no line of ours above 3%. It was not
optimized further; the native protocol is the path for high rates of single rows.

HTTP requests first shared the native listener's 3 ms batching interval. That saved 0.08 core at 2,000 requests/s, but one
sequential curl connection reached only 285 requests/s. Without the delay it reaches 1,150.

## Request size

The only limit was the 1 MiB body, which holds 16,000 rows of zeros. Four such requests, sent during 3 s of a native
client's load at 2,000 decisions/s, filled the tower's queue: 646 of that client's 6,000 requests got an error, and 165
got `local_deadline`. Decoding in a thread cannot help, because msgspec holds the GIL and the rows still share the queue.
A tensor now has at most 1,024 rows, checked before its JSON array is decoded. Four requests of that size caused no error
and 12 fallbacks.

## aiohttp

The memory limit was withdrawn, so the question became whether a tower still serves 2,000 single-row requests/s on aiohttp.
Raw sockets, open loop, 4 s runs alternating with the httptools listener, on a machine with a load of 17 to 21 on 18 CPUs.
The aiohttp rows also include the receive time, schemas and two more outputs.

| Listener | Cores at 2,000/s | Late rows of 8,000 | Highest rate |
| --- | --- | --- | --- |
| httptools | 0.64 to 0.79 | 0, but it ignored the time in the kernel | 4,100 to 9,400/s |
| aiohttp with a middleware, responses from NumPy arrays | 0.96 | 145 | 3,400/s |
| No middleware, responses from `struct` | 0.83, 0.87, 0.90 | 606, 92, 0 | 3,400 to 4,500/s |
| Also a 1.5 ms wait after a batch that had several callers | 0.67, 0.74, 0.79 | 0, 0, 0 | not measured |
| Also the local outputs, and a direct write of the response; a busier machine | 0.70, 0.71, 0.72 | 221, 0, 440 | not measured |

The wait raises the median latency of concurrent requests from 0.4 to 2.5 ms. Unlike the earlier fixed interval, it does not
affect a sequential client.

## Idle connections

Both listeners refused the 257th connection, so idle sockets locked out every new client. A higher limit only moves that
point. They now close the connection that has been idle the longest. With 1,500 idle connections on each, new clients were served.

## httptools again

**Problem.** With learning, `bench tower` took 0.95 core at 2,000 requests/s against a target of 0.3. Beside aiohttp, the listener had grown a second parser for the
request boundaries, a wrapper for the reads, and a response class that bypassed aiohttp's writer.

**Roofline.** The same rows cost 0.11 to 0.15 core through the native socket. Each request adds three system calls, of which `send` takes 13 µs because it also delivers
over loopback. That is about 0.04 core, so nothing in Python gets below 0.2.

### Parser

httptools reports no offsets, and the timing and the handover need the first and last byte of each request.

| Option | Result |
| --- | --- |
| One streaming parser with callbacks for each connection | Not built. It cannot stop between two requests, and skips the body behind an upgrade offer |
| **The listener finds the empty line and counts the body's bytes, and httptools parses the head and the chunks** | Chosen. A head is a pure function of its bytes, so a cache makes the usual one a dictionary lookup |

An incomplete head is parsed again after each read, so that a TLS handshake gets its 400 at once. That is why a head now has at most 32 KiB instead of 128 lines of 8 kB.
The dashboard and `/metrics` use the same listener, so no second one remains.

### What each change gains

Cores at 2,000 single-row requests/s without learning, on a busy Xeon virtual machine. Ranges cover three runs, alternating or at the same time on one CPU.

| Change | Before | After |
| --- | --- | --- |
| All of the new listener, against aiohttp (single runs; JSON, and binary with IDs) | 0.84, 0.78 | 0.40, 0.37 |
| Of that, reading at intervals instead of at each event | 0.48 to 0.61 | 0.28 to 0.30 |
| Complete float32 rows skip the assembly of named inputs, and fewer temporary lists; measured together with an interval of 4 ms instead of 7 | Binary 0.27 to 0.30, JSON 0.39 to 0.40 | 0.24 to 0.30, 0.30 to 0.40 |
| An interval of 6 ms instead of 4 | 0.26 to 0.28 | 0.23 to 0.25 |

The guess was that the parser would be the gain. Half of it is the wake-ups: the listener has its own epoll instance, which the tick reads with one call. A poll also proves
that the other sockets were empty, which bounds the kernel's coarse receive time from below.

Polling would cap a closed-loop client at one request per connection and interval. So it needs overlapping requests *and* an idle connection: a pool that is exhausted is waiting for the tower.
One sequential connection rose from 1,260 to 1,860 requests/s, four from 1,360 to 3,470, and 32 from 3,200 to 4,700, each with 5% escalations. This replaced the wait after a batch with several callers.

### What is left

With learning, three alternating runs of `bench tower` took 0.96, 0.92 and 0.98 core before, and 0.34, 0.32 and 0.32 after, with 0.7% steal time. Fallbacks fell from 89, 10 and 1,045 to none,
and the median latency rose from 1.7-4.2 ms to 4.5.

The interpreter has 77% of the samples, and the kernel 10%. Reading and decoding take about 42 µs for each request, the decision 27, and the response 37, all with cold caches. No function has 4%.

| Not built | Estimate from the profile |
| --- | --- |
| One queue entry for all small requests of a poll | 6 to 8%, but they would become one caller for the fair share |
| A byte template for the response | 2% |
| A cached layout that skips NumPy for a repeated binary header | 6%, with a second decoder |
| No `TCP_INFO` while polling | 4%, but a row would count 3 ms older on average |

### Against mosec

`tools/measure_tower_peer.py`; the figures are in [the manual](../docs/performance.md#tower). The aim was half of the peer's CPU time, and it is missed. mosec's HTTP server is in Rust, and its Python worker
sees only a batch of raw rows. Half of its time is less than the tower needs for the same rows through the native socket, with the gate, the escalations and the log.
With the dense model, a setting of 6 ms gives mosec larger batches than the tower allows itself, and a median latency of 10 to 17 ms against 6.5.

## Requests that stalled the tower

| Request | Stall | Change |
| --- | --- | --- |
| 32,768 times the largest float64, a common sentinel | 0.73 s, in msgspec's slow path for such exponents | Numbers with an exponent of 100 or more become 1e99 first: 20 ms. The scan adds 0.6 to 1.4 ms to the 6.5 ms of 1,024 JSON rows, and nothing below 1 KiB |
| A head of 8,000 headers | 5 ms at each read | At most 128 headers, as with aiohttp |
| 32,768 floats halfway between two float64 values, such as `1e23`; 250 integers of 4,000 digits | 15 to 42 ms | None |

Refusing the huge numbers outright counted one error instead of one for each row. The standard library decodes them in 16 ms, but accepts booleans.
