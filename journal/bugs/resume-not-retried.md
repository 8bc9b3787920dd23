# After one read error at its start, a tower waited for its hub

Found by a model that tested links and restarts. A tower with an intact disk and watermark stayed `not_ready` for a
whole outage of its hub.

**Cause.** It read its watermark once and tried its stored generation once. Only a hub's status could select a
generation after that.

**Fix.** Until it serves, a tower reads both again and retries, at intervals that double from 1 to 30 s. Downloads and
newer generations proceed between the attempts.

**Cost.** A stored model that can never load is read every 30 s until another is active.

**Test.** `tests/tower/generations/test_resume.py`.
