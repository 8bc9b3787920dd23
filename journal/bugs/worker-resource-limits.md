# A lack of resources on a hub machine counted against a model or lost answers

Found by models that read the code. None of the three was seen on daemons.

**Cause.** EMFILE or ENOMEM in the control process became a load error, which the core takes as evidence. The trial of
several threads loaded a second runtime beyond the reserved memory. UDP sockets had the default send buffer.

**Fix.** Such an error defers the load. The trial is skipped unless each worker has memory for it. Sockets ask for a
send buffer of 4 MiB, which `wmem_max` caps.

**Cost.** A machine that is short of memory runs that model on one thread until the worker restarts.

**Test.** `test_lack_of_descriptors_is_no_evidence_against_a_model`,
`test_second_runtime_is_loaded_only_if_it_fits_in_memory`, `test_udp_socket_has_more_than_the_default_send_buffer`.
