# A backup or an old core disk made a refuted import suspect for good

Found by a model that tested the recovery. An import was suspect, the core's state was saved, two towers refuted the suspicion, and another import followed.
After `restore` or the return of the old disk, the first import was `unverified`. After a rollback to it, `import_suspect` never ended.

**Cause.** A saved suspicion counted as ended only if the release used a generation of that import. So `restore` overrode the result of a core that had lost nothing,
and nothing validated the import again.

**Fix.** `restore` omits the suspicion if the core has kept a generation of the import, and lists the import as neither suspect nor awaiting a validation.
If the core has lost the refutation, a rollback to the import [resumes its validation](old-disk-forgets-rejection.md).

**Cost.** In that second case the import is `unverified` until it is restored and validated again. A release also omits a suspicion whose generations have expired,
so a missing entry proves no refutation. It does if one core wrote both states, which their equal epoch shows, and the list is not full. The merge now uses that,
so the suspicion returns only if a recovery lies between the two.

**Tests.** The last three in `tests/core/recovery/test_lost_suspicion.py`.
