# A late HTTP answer was labelled `local`

Found by a model that recorded clients under faults. With a pause of 30 ms at a random time in each of 7,200 requests,
38 late answers were labelled `local`.

**Cause.** The tower read the kernel's receive age, and some statements later its clock. A stall between the two was
lost.

**Fix.** The clock is read first, so such a stall counts as age. The same experiment, on the same CPUs at the same time,
then gave 2 wrong labels. Those are stalls between the last clock reading and the `write` call.

**Open.** That interval holds one comparison and one function call, and no other event loop work. It cannot be closed: the label is among the
bytes that are sent, so some clock reading is the last, and the machine can pause after it, even inside the system call. The client then gets the same bytes
as without the pause. The same holds for the rest of a response that exceeds the socket's buffer. Only the client's clock covers
that time, so each response carries the local answer.

**Cost.** None.

**Test.** `test_stall_after_reading_the_receive_age_makes_the_answer_a_fallback`.
`test_stall_just_before_the_write_makes_the_answer_a_fallback` shows the open interval, and is expected to fail.
