# A handover confirmed outcomes and dropped them

Found by a model testing the tower. With one HTTP client in mid-request, a reload confirmed 760 outcomes and trained on 620. Any
reload confirmed IDs that no decision had.

**Cause.** The successor confirmed every ID without a lookup until its predecessor had exited. The predecessor sent its window
after the drain, and had freed the oldest blocks by then.

**Fix.** An outcome with an unknown ID waits for its decision or for the end of the window, and nothing expires in either process
meanwhile. Only the STATUS frame waits, so the connection still gets decisions. Sending the window at the commit was rejected: the
predecessor still adds labels during the drain. Waiting for the whole window would stop a blocking client for over a second with a
window of 600 s, so a call proceeds once all its IDs are known.

**Cost.** Such a call takes the drain, and 2 ms for each second of its age. An ID that a client has used twice can label the newer
decision in that time, as it does once the older has expired.

**Test.** `test_outcomes_wait_for_the_restored_window_while_their_connection_gets_decisions`,
`test_http_outcomes_wait_for_the_restored_window`.
