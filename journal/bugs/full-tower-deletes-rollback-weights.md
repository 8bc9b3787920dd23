# A tower with a full disk deleted its previous model, and then could not roll back

Found by a model that tested recent fixes. A tower with a full disk ran generation 2 and stored 1. After it had failed to
install 3, `rollback --to 1` left it on 2, with `generation_install_failed`. A reboot without a persistent watermark had
the same effect.

**Cause.** After `ENOSPC`, the tower deleted every model except the active one, from disk and memory, even if that made no
room. Separately, a first activation that was not a resume knew no previous generation, and collected its model.

**Fix.** The tower copies the previous model into memory before the eviction, which no longer drops models from memory. If a
rollback activates such a model, each garbage collection tries to write it back. The generation that was stored before a
restart counts as the previous one of a higher first activation.

Evicting only if that makes room was rejected without a trial. A full disk cannot store the spec that gives the new model's size,
another process may take the freed blocks, and a disk that holds two models needs the eviction for each generation.

**Cost.** One more tower model in memory while the disk is full. A tower that restarts before the write has succeeded is
`not_ready` until it has downloaded the model; before, it served the rolled-back generation.

**Still open.** A restart loses the copy in memory, so a later rollback to that model needs disk space.

**Test.** `tests/tower/generations/test_full_disk.py`. Its expected failure shows the lost copy.
