# A backup or an old core disk made a refuted import suspect for good

Found by a model that tested the recovery. An import was suspect, the core's state was saved, two towers refuted the suspicion, and another import followed.
After `restore` or the return of the old disk, the first import was `unverified`. After a rollback to it, `import_suspect` never ended.

**Cause.** A saved suspicion counted as ended only if the release used a generation of that import. So `restore` overrode the result of a core that had lost nothing,
and nothing validated the import again.

**Fix.** `restore` omits the suspicion if the core has kept a generation of the import, and lists the import as neither suspect nor awaiting a validation.
If the core has lost the refutation, a rollback to the import [resumes its validation](old-disk-forgets-rejection.md).

A release also omits a suspicion whose generations have expired, so a missing entry proves no refutation, unless one core wrote both states.
After a recovery, the suspicion therefore still returned. The state and the release now list the newest 32 refuted imports, and the merge drops
the suspicions that a later state lists there. A new suspicion of the import removes its entry, and a rejection adds none.

**Cost.** Up to 160 bytes per release. A refutation by 0.5.0 is not listed.

**Tests.** The last three in `tests/core/recovery/test_lost_suspicion.py`.
