# A second waiting import replaced a later `publish --skip-canary`

Found by a model that tested [an earlier fix](queued-import-blocks-skip-canary.md). Two imports waited for a canary stage. A later `--skip-canary`
import superseded the first, and the second then committed and replaced it.

**Cause.** The state holds one waiting import. The command of a second one only polled, so nothing could supersede it, and an interruption lost it silently.

**Fix.** `publish` is refused, before its upload, while another import waits. Sending the command's start in the request would have ordered the imports, but
would still have lost an interrupted one.

**Cost.** The operator repeats that command later. Commands that overlap before either waits for a trial still commit in any order.

**Test.** `tests/core/release/test_waiting_imports.py`.
