# A node got no generation through a parent with a full disk

Found by a model that followed leads from the code. A tower that reached only a full machine, and a hub that reached
only a full follower, kept their old generation.

**Cause.** A parent answered reads from its own disk only, although a hub machine announces its peers' generations too.

**Fix.** A machine passes a tower's read on to its peers. A hub reads through the follower from the leader, with the
relay that batches use.

**Cost.** Relayed chunks use the budget between the sites.

**Test.** The two tests of a full machine and a follower in `tests/hub/generations/test_partial_failures.py`.
