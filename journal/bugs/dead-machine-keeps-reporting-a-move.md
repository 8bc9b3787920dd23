# A dead machine's last report kept deleting a tower's activation record

Suspected by a model that read the fix for [moved towers](restored-moved-tower-goes-back.md), and confirmed in virtual time only.
A tower returned to its former hub with its former `rehome_count` while one machine of the other hub was dead. After a reboot
without a watermark and without the core, it stayed `not_ready`.

**Cause.** A site kept each listed machine's last report for ever, so it went on telling the former hub that the tower had moved.

**Fix.** A site ignores a report that is over 25 s old if two machines of that hub have current ones. Those two are all that a restarted
site needs to rule out a move. With fewer, the old reports still count.

**Test.** `test_report_of_a_dead_machine_does_not_outlast_a_reverted_move` in `tests/tower/generations/test_move_by_copied_file.py`.
