# A `hub_trainer` plug-in that blocked or exited stopped all learning

Found by a model that tested the connectors, on real daemons. After one blocked call, the core folded no round in 37 periods, and warned of nothing.
A plug-in that called `sys.exit` got every round rejected, with a reason that blamed the labelled rows.

**Cause.** The plug-in runs in the child process that folds the towers' deltas. The time limit was checked only when it took a batch,
and the only retry after the end of a child was the one without any rows.

**Fix.** The kernel ends the child 2 minutes after `max_hub_training_s`, by an alarm that covers only the plug-in's import and training. A timeout in the parent would also have had to
bound the validation of any model. A round whose children end is first repeated without the plug-in, and the core logs `hub_training_failed`.
The child no longer waits for a plug-in's threads at its exit.

**Cost.** A plug-in that always blocks delays each round by that time. A process in an uninterruptible wait of the kernel still cannot be ended.

**Test.** `tests/core/folding/test_trainer_plugin.py`.
