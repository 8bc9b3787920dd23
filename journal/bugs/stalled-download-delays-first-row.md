# After a hub stall, a download made an idle tower's next row late

A documented limit, listed by a model that reviewed the known bugs. It broke the priority of escalations over sync.

**Cause.** A tower that had not escalated for 10 s let the hub queue any number of fragments. After a stall they filled
the link, and the next row's answer waited behind them.

**Fix.** Such a tower now allows three fragment times, which is the slack of a row. In virtual time, the control process
stalled for 60 ms in every 300, and each of 400 rows counted as the first after an idle period:

| Limit, in fragment times | On time at 10, 26 and 36 ms | kB/s from a hub that runs for 2 ms in 40, at the same round trips |
| --- | --- | --- |
| None | 99.5, 97.3, 95.3% | 206, 210, 177 |
| 3 (chosen) | 100, 99.5, 99.0% | 206, 147, 206 |
| 2 | 100, 100, 98.8% | 118, 79, 75 |
| 1, as for a tower that escalates | 100, 100, 99.8% | 82, 79, 52 |

A lower limit failed the existing test of a starved hub, which needs 205 kB/s.

**Cost.** A download from a starved hub can be 30% slower. Under such stalls, up to 1% of first rows on a long link
still get a fallback.

**Test.** `test_download_from_a_stalling_control_process_does_not_delay_the_first_row_after_an_idle_period`.
