# A refused push had already taken a hub out of the quorum

Found on daemons by a model testing the core. A fleet file lacked one of two hubs and, by mistake, a tower. The push answered `nothing was sent`, and the
operator restored the file. When the other hub then went down, the core confirmed nothing, although the first was listed and running.

**Cause.** The confirmation of a removal changes the set of hubs, and ran among the push's first checks. The hub joins again after 5 minutes, but only with a
write quorum of the smaller set.

**Fix.** The confirmation follows the checks. The check of moves counts the quorum without the hubs that are about to leave, because a removal changes standbys.

**Cost.** None. A push that is interrupted after the confirmation still leaves the hub out for 5 minutes.

**Test.** `tests/settings/test_hub_removal_order.py`.
