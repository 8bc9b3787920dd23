# A tower whose data disk hung did not roll back

Suspected by a model that read the code, and reproduced on daemons with a frozen file system. The tower kept serving the
generation that the operator had rolled back.

**Cause.** The poll waited for the write of each new manifest. The installer waited for the disk's copy of the activation,
and for garbage collection. An activation needs none of them, and tolerated their errors but not their delay.

**Fix.** They run in order in two queues, and the caller waits for at most a second. A download still waits for the queued
collections, which would delete its files, but a rollback interrupts that wait. The watermark is written before the switch, as
before. A tower has eight threads instead of four, so that blocked ones cannot delay that write.

**Cost.** After a slow write, a power loss can leave an older activation on the data disk, as a full disk does. That is safe,
because the disk only raises the lower bound. A failed collection is logged, and no longer stops the next download.

**Limit.** A model that is not in memory is read by the background process, which a blocked write can occupy. A hung
watermark blocks every activation, because the tower could otherwise go backwards. A hung disk is outside the fault model.

**Test.** `tests/tower/generations/test_stalled_disk.py`. Its two expected failures show the limits.
