# Failed requests and HTTP fallbacks were not counted

Found by a model that tested the clients. `status` listed no problem while every request of a tower's only client
failed.

**Cause.** Protocol errors had a counter that no report carried. Oversized HTTP bodies had none. An HTTP request of
1,024 rows with one NaN counted as one error and 1,023 decisions. Labels that were set while the response was encoded
were not counted.

**Fix.** Each of these is counted where the response is built. The valid rows of a failed request stay in
`decisions_total` too, because a counter cannot decrease, so such a client shows a failed share of about 50%.

**Cost.** One more counter in each report, which older receivers ignore.

**Test.** `tests/tower/decisions/test_http_accounting.py`.
