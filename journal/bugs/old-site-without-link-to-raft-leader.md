# During an upgrade, one link down stopped all commits

Found on daemons by a model testing the core. The witness and one site were upgraded, the other site ran 0.5.0, and its link to the witness was down.
Once the witness was Raft's leader, no site led, and no rollback was committed. Three nodes of 0.5.0 committed it in 9 s.

**Cause.** The upgraded site leaves the lead to the old one while that reports. The old site had no quorum, and only the node without a quorum asked for
a move of Raft's leadership, which 0.5.0 cannot do.

**Fix.** Raft's leader starts the move when its ping fails and the other peer's forwarded ping succeeds. The third node only answers a ping.
If the old node is Raft's leader or has both links, it has a quorum anyway.

**Rejected.** Forwarding a status instead of a ping would send a whole state every few seconds while the link is down. Letting the upgraded site lead
would raise the state's format, and end the old site.

**Cost.** One more call per ping while a peer is unreachable.

**Test.** `test_the_site_of_the_earlier_release_leads_without_a_link_to_the_raft_leader` in `tests/upgrade/test_mixed_core.py`.
