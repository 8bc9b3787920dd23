# A restart under systemd gave wrong labels and lost connections

Found by a model testing the clients under systemd 252. After a restart, 250 of 500 answers without an issue time were labelled `LOCAL` after
0.5 s. A second restart during the start-up closed all connections. With a large schema, only 54 connections survived, and one hung. A reload
failed with a new watermark drop-in.

**Cause.** The new process dated the connections on the stored listener by its own arrival clock. It removed the sockets from the store before
its imports. Each stored connection had the whole schema, and the descriptor of a truncated message stayed open. A reload skips `ExecStartPre`.

**Fix.** The listener carries the time at which it was last empty. The sockets leave the store when they are adopted. The schema is announced
again, and unused descriptors are closed. The unit creates the watermark directory in a reload too.

**Open.** A restart forgets the outcome window, and refuses its IDs. A second restart in the milliseconds of the adoption still closes the connections.

**Cost.** None.

**Test.** `test_sockets_wait_in_the_descriptor_store_of_systemd`, `test_reload_creates_the_directory_of_a_watermark_drop_in`.
`test_restart_keeps_the_outcome_window` is expected to fail.
