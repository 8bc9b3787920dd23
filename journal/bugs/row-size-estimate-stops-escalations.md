# Four seconds of outlying rows stopped a tower's escalations

Found by a model that tested towers and links. With 1,024 features and a round trip of 36 ms, rows outside the compact
grid made all later rows fall back as `link_latency` until the next generation.

**Cause.** The mean size of a compact row was updated only when a batch was sent, and a size that was too large kept
every batch from being sent.

**Fix.** An estimate without a new sample for 0.5 s is lowered to the size of the rows that wait, or to the nominal
size. The policed rate had the same form: it grew only with every 100 exchanges, which it slowed. It now expires after
100 s.

**Cost.** While the estimate is above the nominal size and unused, a tower encodes four rows twice a second.

**Test.** `test_usual_rows_escalate_again_after_rows_outside_the_compact_grid`,
`test_policed_rate_expires_without_traffic`.
