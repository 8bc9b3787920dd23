# A rebooted tower with a long round trip stayed `not_ready` while the core or another hub was absent

Found by a model that tested recent fixes on daemons. With a round trip of 0.7 s or more, every poll of a tower without a watermark
timed out. It was a regression of [the fix for moved towers](restored-moved-tower-goes-back.md).

**Cause.** A machine held a plain poll for up to 0.375 s while it asked the core about moves. The link answers a plain call with `PENDING`
after 0.1 s, so the result needed a second round trip, and the call's timeout allows for one. A machine that has never answered
gets no long poll, so each retry failed too.

**Fix.** A plain poll waits 0.05 s for the report, and is otherwise answered without the record. The tower then sends long polls, which
wait for their own hold time, up to 1 s. The conditions for a record are the same: a complete report that started after the poll
arrived, or a wait of 0.375 s at a hub that has had no contact with the core for 2.5 s.

**Cost.** Without the core, the records need one long poll per machine. Seconds from the reboot to the first decision on daemons, one run each:

| Absent | 0.01 s round trip | 0.6 s | 0.8 s | 1.2 s | 1.4 s |
| --- | --- | --- | --- | --- | --- |
| Nothing | 2.9 | 4.9 | 6.5 | 8.0 | 9.5 |
| The core | 3.3 | 7.2 | 8.7 | 11.8 | 14.8 |
| Another hub | 2.6 | 4.4 | 6.2 | 8.2 | 9.7 |

In virtual time, a tower on a short round trip now resumes after 2 s instead of 1 s while the reports are incomplete.

**Limit.** A report must return within one long poll. In virtual time, a tower got its record with a hub-to-core round trip of 0.9 s, and
not with 1.05 s, where it waits for its target as if another hub were absent. Before, that limit was 0.375 s. At 1.5 s, the last contact
is at times more than 2.5 s old, and the hub then acts as if it were cut off, as it did before.

**Test.** `tests/tower/generations/test_reboot_on_slow_links.py`.
