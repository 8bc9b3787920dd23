# A slow HTTP client prolonged a restart

Found by a model testing the tower. With one incomplete request, native clients waited 5.6 s instead of 0.8 s.

**Cause.** A connection could move only between two requests, so the process waited 5 s for it while its other sockets were
already stored.

**Fix.** A connection moves with the bytes of its incomplete request and of its unsent response, and a half-closed native one
moves too. The largest enter systemd's store last, and without their schema, so that they displace no other.

**Cost.** A connection keeps a second copy of an incomplete request, up to 2 MiB.

**Test.** `test_clients_that_neither_send_nor_read_do_not_keep_the_predecessor`,
`test_exported_connection_keeps_its_unsent_response`.
