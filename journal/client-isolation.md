# Isolating a tower's clients

## Problem

A poll read 64 KiB, so requests waited several polls behind a batch of 2,000 outcomes. A schema with 170,000 dimensions made
the tower multiply them before it checked the product.

## Changes

A connection with a partial frame is read as soon as it has data. A connection yields to the event loop after 128 rows, or
work of similar cost. Reading everything at each poll would have been simpler, but lets one large frame delay other connections.

One client sent 2,000 requests/s to a running tower, while another repeated each message below. The native cases were measured
only after the change.

| Message | Late decisions before | After | Change |
| --- | --- | --- | --- |
| 2,000 outcomes a second, on the same connection | | 0 of 20,000 | |
| 170,000 dimensions; 6,000 inputs; 52,000 refused rows; 7,000 valid rows; 30,000 empty frames | | 0 of 4,000 each | Limits before any product or allocation |
| HTTP: 84,000 nested arrays | 231 of 4,000 | 0 | Count punctuation before decoding |
| HTTP: gzip of 500 MB | 3,963, up to 12 s | 0 | aiohttp decompressed the rest of a refused body. The handler now decompresses, up to the limit |
| HTTP: 3,000 pipelined requests | 4,000, possibly from the previous case | 0 | One read of 8 KiB per loop iteration |
| HTTP: 200,000 chunks of one byte | 1,983 | 32 | The same. With 4 KiB, none |

After the redesign of the escalation path, the first case had 109, 0, 0 and 0 late decisions. Just before the run with 109,
73 of 6,000 were late without any outcomes.
