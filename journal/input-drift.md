# Finding input drift without alarms on ordinary days

## Problem

A shift of 20 dB in one input went unnoticed. The hubs' screening sees only a sixteenfold magnitude, in the samples of deltas, every 15 minutes.
The goal was a shift of two standard deviations on three towers within two reports, with no alarm on the traces, for 60,000 towers and 256 features.

The traces make that hard. The median RSRP of a whole day ranges over 1.7 standard deviations, and 20 dB are only 1.6. A day has one handset, which
drives or stands, and idles or downloads.

## Where the comparison runs

| Option | Result |
| --- | --- |
| Summaries in every report, compared on the core | Computed: 6 kB per report, or 180 MB/s at 60,000 towers. Not built |
| Summaries in every report, compared on the hub | A tower reports to one of three machines, so a small hub's machine has no peers. Not built |
| **The tower compares; one hub machine returns the pooled profile once a minute** | 0.002 cores on a tower and on the hub. The core gets names |

The result is a node condition, so `status`, the search and a core of release 0.4.3 show it without further code.

## The statistic

Means and variances fail on the traces' sentinel values. Five quantiles cost 12 bytes per column. The limits were chosen on 13 of the 20 days, with 12 towers.
Profiles with an alarm, of about 700, with calibration rows:

| Rule, each added to the one above | Own cells | Own cells, day by day | One handset in time order | 2 SD found on own cells |
| --- | --- | --- | --- | --- |
| A quantile passes the reference's next one, by a margin that grows with narrowing and with other columns' widths | 133 | 189 | 195 | 94% |
| Flags are exempt, and a large change of widths ends the comparison | 0 | 20 | 12 | 80% |
| Instead, the 20 and 80% quantiles must both move | 0 | 2 | 0 | 87% |
| Standard deviations are those of the calibration rows | 0 | 2 | 0 | 93% |
| Narrow columns count less in the change of widths | 0 | 5 | 0 | 98% |

- **The first guess was that calibration rows and peers suffice.** On towers with their own cells they find at most a fifth of the shifts, because healthy towers
  differ as much. The tower's own past finds 98%, and is the third reference for that reason.
- **A minimum width in the denominator** also found 98%, but made two standing handsets look alike: 5 alarms in time order, and 78 without calibration rows.
- **Other draws of the days gave 9 of 587 in time order.** A rural tower at night is that case. The mean distance of consecutive rows, relative to that of
  distant ones, was at most 0.59 for one handset and at least 0.91 for mixed rows. Below 0.75 only the range counts, which left none.
- **A sentinel value in 3% of the rows** raised the estimated deviation to its cap, and hid a shift of three. A range above 25 central widths is now ignored.

## The held-out days

The first run on the other 7 days had, with calibration rows, no alarm on 3,802 profiles of three fleets. It had these where each day follows the last without a transition:

| Profiles with an alarm | First run | With the rule below |
| --- | --- | --- |
| All cells, of 4,200 | 79 | 0 |
| Own cells, of 2,155 | 35 | 7 |
| The same two without calibration rows | 1,273 and 180 | 3 and 19 |

The examined ones were all in the bit rates, between a day on which the handset idled and one on which it downloaded. The mix had changed within the same range,
whereas an offset moves the range too. One end of the range must now follow by half. That lost 1 of 1,920 detections. The rule came after
this run, so **the second column is not a held-out result**. No unused day is left.

## The calibration profile

It is a field of the gate, outside the content hash. Refitting it with each learned generation was rejected: a slow drift would never show, and faulty towers would
move it. Fitting a missing one to the first round was rejected too, because that round may be one night's traffic.

## Cost

Each manifest grows by 12 bytes per feature and decision type, up to 6 kB. The comparison runs on the event loop in steps of about 0.5 ms at 256 features.
The background process would have to keep the history, and loses it when it restarts.
