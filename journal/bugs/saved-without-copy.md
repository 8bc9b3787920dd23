# `delta show` said `saved` for a delta with one copy

Found by a model that tested the deltas. It named three machines, of which two had full disks, and the delta was not
acknowledged.

**Cause.** A machine offers each delta that has an accepting verdict, with or without its payload. The core counted each
offer as a copy.

**Fix.** An offer lists the machines that store both, and the core reports `saved` only for two or more. A delta that
had fewer is offered again when it has two.

**Cost.** Each offer grows by the holders' IDs. The deltas of a hub of release 0.3 show as `unknown` until they are
queued.

**Test.** `tests/hub/deltas/test_offers.py`, `tests/core/release/test_operator_calls.py`.
