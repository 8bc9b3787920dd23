# Generation 1 was issued twice

Known before, and shown by a model that tested the core: after the loss of the core and every hub, with a tower off and an old copy of the deployment directory.

**Cause.** Only the file `unpublished` told a new fleet from a lost one.

**Fix.** The first number is 1 only if every listed tower has also reported that it has no generation. Otherwise it is drawn.

**Cost.** A first `publish` with an absent tower waits 10 s, and the fleet's numbers then have up to eight digits. In a large fleet, that is the usual case.

**Test.** `tests/core/recovery/test_first_number.py` and `test_commands.py`.
