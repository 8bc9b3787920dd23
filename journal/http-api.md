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
