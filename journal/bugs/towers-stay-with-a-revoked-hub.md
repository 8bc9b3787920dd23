# Towers stayed with a revoked, retired or cut-off hub

Found by models testing the operator's commands and the standby. After `revoke` of a running hub's three machines, or `retire-hub` or
`move-hub` of one that had lost only the core, its towers never got the settings, although their standby had them. They kept
escalating to the revoked machines, and a rebooted one gave no decision.

**Cause.** A tower kept one offered version, its parent's, and a home hub that answers stays the parent. Each poll also overwrote that
version, so with two revoked machines the third one's offer could be missed for minutes.

**Fix.** The tower keeps each machine's offer. It reads from the parent's machines that offer a newer version, and after a quarter of
`settings_trial_s` from any machine that does. The delay keeps an ordinary push off the guests' small share of the standby's link.
A tower whose home machines are all revoked passes the trial at its standby.

**Cost.** None in traffic. A tower without a standby still has no path past its revoked hub.

**Test.** `test_tower_takes_the_revocation_of_its_running_parent_from_its_standby` in `tests/settings/test_delivery.py`.
