# A void fold took its lineage's only weights with it

**Symptom.** In a simulation with rollouts (seed 409), an acknowledged delta of a held import was never folded, and its tower kept it for good.

**Cause.** The import was rolled back, and the fold of its delta became the head of its lineage at the commit, while it was still pending. The next commit therefore dropped the import.
The only hub was then destroyed, and the core booted from images. The recovery voided the fold, and no node had weights of that lineage left.

**Fix.** While a fold is pending, the core also retains the newest final generation of its lineage. That is at most one more generation for each pending fold.
