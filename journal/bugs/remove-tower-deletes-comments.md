# `remove-tower` deleted the next entry's comment

Found by a model that tested the operator's commands. The comment above the following tower disappeared.

**Cause.** tomlkit attaches the comments before a header to the preceding table. Revocations also replaced their whole array, with
the comments in it.

**Fix.** The entry is cut from the text up to its last setting, and the array is extended in place.

**Cost.** The comment above the removed entry stays too, because it may describe a group of towers.

**Test.** `test_removing_a_tower_keeps_the_comments_around_its_entry` in tests/admin/test_deployment.py.
