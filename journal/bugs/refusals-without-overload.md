# Status 503 came without an overload

Found by a model testing the tower. One client with slow uploads caused refusals on a nearly idle tower. After a real overload,
they continued for 6 to 10 s.

**Cause.** The admission took the upload time for queueing. Its limit grew by one in each iteration, and each refusal renewed it.

**Fix.** The delay counts from a request's last byte, and pipelined requests are not measured. The limit grows in proportion to
the spare time, and ends after 30 ms without a request.

**Cost.** A client that pauses for 30 ms between overloading bursts is answered late instead of refused.

**Test.** `test_slow_uploads_cause_no_refusal`, `test_refusals_end_within_200_ms_after_an_overload`.
