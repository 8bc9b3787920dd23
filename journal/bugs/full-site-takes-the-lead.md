# A site with a full disk took the lead from one that could write

Found by a model that reran a fault test. The hub reached only the follower, whose disk was full. The follower took over,
and could store no import.

**Cause.** The rule that replaces a leader that hears from too few towers compared only the tower counts.

**Fix.** Before a takeover, the site checks that its disk accepts a write. The first fix also required 1 MiB. A model that tested it showed that a site
with 4 MB free still took over, and that a full site took a vacant leadership after its etcd member restarted.

The heartbeat now carries the leader's free space. If both sites hear from the towers, one with room for the released generation and the blob store's
reserve replaces one without. It needs the whole room in excess of the leader's free space: otherwise an upload that crosses the limit would move the
leadership, and then do the same on the other site.

**Failed attempt.** Space first ranked above reports. A model that tested this showed that an isolated site then led, and never rolled back a weak
import, because reports are not relayed. That is worse than a refused import, so the reports decide.

**Second failed attempt.** Hub machines sent their reports to an unreachable site through the other one. The site with room then kept the lead, and took
an import. But a site reads generations back only from hubs that it reaches, so a recovery under that leader never finished:
`tests/core/recovery/test_isolated_leader.py` fails with the attempt. Relaying only through a site without room would leave that risk whenever one disk is
nearly full. Every hub would also download the import over the link between the sites: 60 copies of 2 GB take over 50 minutes on the default budget,
against the 30 that are promised. A refused `publish` breaks no promise, so the attempt was undone.

**Open.** If the hubs reach only a site without room, it leads and refuses `publish`, with an error that names its disk.

**Cost.** One more field in the heartbeat, and one measurement per heartbeat interval. A model that is larger than the released one can still be
refused by the leader although it would fit on the other site.

**Test.** In `tests/core/recovery/test_recovery.py`: `test_site_without_space_leads_only_while_the_other_is_down_or_isolated`,
`test_import_that_fills_the_leader_first_causes_no_takeover`, and `test_site_that_cannot_write_does_not_replace_an_isolated_leader`, whose case
`no_reserve` is expected to fail.
