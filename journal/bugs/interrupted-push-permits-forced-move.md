# An interrupted push permitted a forced move

Found by a model that tested moves. A hub was cut off just before a push added a tower's `watermark_directory`, and the operator interrupted that push.
`push --force` then moved the tower. Its image served generation 1 after generation 2.

**Cause.** The push checked only that the hub was connected beforehand. The hub never got the entry, so it still [vouched](restored-moved-tower-goes-back.md) for the tower.

**Fix.** The deployment directory lists each added watermark until two machines of the tower's hubs have confirmed a push. `--force` does not move a listed tower.

**Cost.** After an interruption, a push must complete first. Another copy of the directory does not get the list with `fleet pull`.

**Test.** `test_a_watermark_from_an_interrupted_push_permits_no_forced_move` in `tests/settings/test_moves.py`.
