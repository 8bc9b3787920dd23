# A hub accepted a generation and a tower ID on a tower's word

Found by a model that tested the product's guards. A recorded activation of generation 2^62 kept the tower `not_ready`
after its key was replaced. A sample could name another tower as its origin.

**Cause.** Neither field was compared with the head or with the certificate.

**Fix.** An activation above the machine's head is deferred. A poll can name one too; a first fix ignored such polls,
but then a tower that moved to a stale hub could not reboot. So the record is kept until the core confirms that the
generation does not exist. A sample must name its own tower, and a generation up to its base.

**Cost.** None.

**Test.** `test_a_record_of_a_generation_that_does_not_exist_does_not_disable_the_tower`,
`test_sample_must_name_its_own_tower_and_a_generation_that_it_has_run`.
