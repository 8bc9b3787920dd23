# A removed hub's package stopped the settings sync between core nodes

Found by a model that tested the operator's commands. After a hub's removal and the retirement of a certificate authority, a reinstalled core
node logged `settings_sync_failed` at every poll, and never received the package of the remaining hub.

**Cause.** Core nodes listed every stored package, so that a restored node passes on those of hubs that it does not know yet. No push signs a
removed hub's package again, and the first invalid package ended the poll.

**Fix.** A core node omits from its peers' list each package that is older than its own settings and whose hub they lack. A poll also
continues after a package that it cannot verify or store.

**Cost.** None.

**Test.** `test_core_nodes_do_not_offer_each_other_the_package_of_a_removed_hub` and
`test_an_invalid_package_does_not_block_the_sync_of_other_hubs` in tests/settings/test_push.py.
