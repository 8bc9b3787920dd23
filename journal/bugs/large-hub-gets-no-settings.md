# A large hub never got settings or revocations

Found by a model testing the limits. With 400 towers for each hub on 30 Mbps, every push failed, and no node logged why.

**Cause.** A package travelled in one call, which a budgeted link limits to six chunks. It grows by 570 bytes for each tower and by 21 for
each revoked serial number. The poll loop suppressed the error together with those of unreachable peers.

**Fix.** A call that the link refuses is repeated in chunks (`settings/chunks.py`): packages to hubs, towers and core nodes, a hub's offer to a restored core, and
forwarded revocation statements. Refusing large fleets was no option, because age alone gets there. A failed fetch is logged, and is the condition `settings_fetch_failed`.
A push waits longer in proportion to the packages.

**Cost.** One refused call before a large transfer. 1,200 towers and 11,000 revocations make 1.4 MB, which takes about 30 s on the minimum budget of 3 Mbps.
A node of 0.5.0 still cannot read or serve such a package.

**Test.** `tests/settings/test_delivery.py`.
