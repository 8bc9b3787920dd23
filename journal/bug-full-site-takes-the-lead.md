# A site with a full disk took the lead from one that could write

Found by a model that reran a fault test. The hub reached only the follower, whose disk was full. The follower took over,
and could store no import.

**Cause.** The rule that replaces a leader that hears from too few towers compared only the tower counts.

**Fix.** Before a takeover, the site checks that its disk accepts a write. The first fix also required 1 MiB. A model that tested it showed that a site
with 4 MB free still took over, and that a full site took a vacant leadership after its etcd member restarted.

The heartbeat now carries the leader's free space. A site without room for the released generation and the blob store's reserve does not replace a
leader that has room. It still takes a vacant leadership, because a rollback needs little space, and the other site takes it back. That site needs the whole
room in excess of the leader's free space: otherwise an upload that crosses the limit would move the leadership, and then do the same on the other site.

**Cost.** One more field in the heartbeat, and one measurement per heartbeat interval. An isolated leader stays while only it has room, and a leader without room
yields even to a site that no hub reaches. A model that is larger than the released one can still be refused by the leader although it would fit on the other site.

**Test.** In `tests/core/recovery/test_recovery.py`: `test_site_that_cannot_write_does_not_replace_an_isolated_leader`,
`test_site_without_space_leads_only_while_the_other_is_down` and `test_import_that_fills_the_leader_first_causes_no_takeover`.
