# The core committed a state that it could not decode

Found by a model that tested the guards. After one tower's report, the sites exited at every start. Another model showed
that the state could outgrow etcd's request limit, after which no command committed.

**Cause.** msgspec checks limits only when it decodes, and a sum of scores exceeded them. Nothing checked the state
before the swap.

**Fix.** Sums of scores saturate. Each commit decodes its state first and checks its size. Invalid scores, and above 700
kB the oldest scores, are omitted; any other violation refuses the commit. A stored state with invalid scores loads
without them.

**Cost.** One more decoding and encoding per commit.

**Test.** `tests/core/store/test_state_codec.py`.
