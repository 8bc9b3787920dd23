# A download made escalations late on a slow uplink

Found by a model that tested towers and links. With 8 Mbps down and 0.25 up, 12 to 17% of the escalations missed their
deadline during a download.

**Cause.** The link model had one rate. The download raised it to three times the uplink's, so the tower sent exact rows
and copies into a queue that it did not predict.

**Fix.** While rows and a download share the link, each measures its own direction. In virtual time the on-time share at
100 rows/s went from 85.4 to 100% (20 ms) and from 76.4 to 99.7% (30 ms), and the download from about 50 to 150 kB/s or
more. Three attempts failed. With the regression on whole exchanges, the uplink's estimate rose to the budget (96.2% at
30 ms). Without a recovery term, it fell to a seventh on a symmetric link with jitter, where the downlink's queue hides
the error. Ignoring rows that were predicted to wait for the downlink gave 45%. A recovery of 0.4% per exchange gave
98.6%, and 0.2% was chosen.

One later run on a busy host had 93.7% on time, against 99.4% before its download. Host stalls can explain that. In virtual
time, a stall of 30 ms each second in the tower, the hub or the uplink gave 99.1, 99.3 and 95.5% during a download. A
symmetric link of 0.25 Mbps gave 96.7, 95.0 and 95.0%, so the asymmetry adds nothing. Two more runs on daemons gave 97.5 and 99.9%.

**Cost.** See [the comparison](../link-fix-costs.md).

**Test.** `test_download_makes_no_escalation_late_on_a_slow_uplink`.
