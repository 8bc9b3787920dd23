# One function merges core states

**Problem.** A recovery and a `restore` each had their own rules for verdicts, suspicions and open validations, in four modules. Several fixes had reached only one of the two.

**Choice.** A hub's release expands to a state without history, so disks, hubs and backups are all `CoreState`. `merge_states` takes any number of them and does no I/O.
Which generations stay retained is not part of it, because that depends on which weights can be read.

- The caller names the newest state. Ranking inside the merge was tried on paper, and fails for a backup with a newer `publish` whose weights it lacks: the
  running core must then stay the newest, or its open trial would be ended.
- `has_newer_command` compared effects. A hub could then discard a second `pause` as equal to the first, although a `resume` on another hub lay between them. It is now
  defined by the merge: it is true exactly if merging changes something. That also guarantees that a recovery does not repeat.
- A sequence in each generation's record would make two successive restores commute in every detail. It was not added: failures are united anyway, and the rest differs only between `healthy` and `unverified`.

**Found on the way.** A recovery with `exclude` kept the pending fold of an old disk. When the hub returned, that fold became final beside the later fold of the same delta.
A forced recovery now voids pending folds, and reads back those that hubs store.

**Test.** `tests/core/recovery/test_merge.py` draws histories that fork at each epoch, and checks order, repetition, and that the last command on each subject survives.
