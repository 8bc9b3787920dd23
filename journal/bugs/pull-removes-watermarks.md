# `fleet pull` removed the watermark directories of `fleet migrate`

Found by a model that tested an upgrade from 0.2.0. A push by the old command, from the old fleet file, makes `fleet pull` necessary
afterwards. That removed every `watermark_directory`, so the next units had none, and a reboot of all hub machines would stop the towers.

**Cause.** `pull` replaces the file with the pushed settings, and the migration had not been pushed.

**Fix.** A core node or hub machine without a pushed directory keeps the local one, unless this deployment directory had pushed or pulled one.
In that case another copy has removed it deliberately.

**Cost.** A copy that has never pushed or pulled also keeps directories that another copy has removed.

**Test.** `tests/admin/test_pulled_watermarks.py`.
