# A `hub_trainer` could end the site, leak its workers, or lose every update

Found by a model that tested [the fix for blocked plug-ins](hub-trainer-stops-folds.md), on real daemons.

| Plug-in | Effect | Cause | Fix |
| --- | --- | --- | --- |
| Calls `sys.exit()` | The site ended with `EOFError` in its next round | Status 0 counted as proof of a result | The child empties the file after it has read the request. An empty file counts as a crash, and `sys.exit` always gives status 1 |
| Keeps a `ProcessPoolExecutor`, or prints | Each of 4 rounds left its workers running, and no line reached the log | That fix ended the child with `os._exit`, which skips exit handlers and buffers | The child exits normally, and a timer ends it after 5 s |
| Takes 2 s per step, with a small model | The alarm ended it after 61 steps, so the round had no hub update | A small model's steps ignored the clock | A plug-in gets no batch later than 1 minute after the time limit |

**Cost.** A plug-in that leaves a thread delays each round by 5 s. One that is killed or crashes can still leave its workers behind.

**Test.** `tests/core/folding/test_trainer_plugin.py`.
