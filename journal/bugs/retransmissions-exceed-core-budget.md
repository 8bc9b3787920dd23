# TCP retransmissions took a hub's core link over its budget

Found by a model that recorded packets on impaired links. With BBR and 0 to 30 ms of jitter per packet, a download used 24.3 Mbps of a budget of 20.

**Cause.** The caller paid for each segment once. Reordering made TCP send about a third of them again, and the headroom is 12%.

**Fix.** Each end reads its connection's retransmission count from the kernel, and the server reports its count in a response header.
The caller's sync bucket pays for both, and can become negative. Choosing CUBIC instead would not cover real loss.

| Link, with BBR | Budget, Mbps | Highest 10 s window before | After |
| --- | --- | --- | --- |
| 0 to 30 ms of jitter | 20 | 24.3 | 17.2, 17.6 |
| 0 to 15 ms of jitter | 100 | 104.0 | 80.4 |
| 10 or 12 Mbps per machine, 5 or 10 ms of buffer | 20 | 21.0, 20.2 | 16.8, 16.9 |

**Cost.** One system call at each end of a call. On the first link, 34 MB took 26 to 27 s instead of 21 s; without jitter it still takes 21 s.
The plan's recovery time does not include that slowdown.

**Limit.** The kernel retransmits without asking, so the payment follows one call later, and only the headroom covers a connection's last call.
A server of 0.4.1 or earlier reports nothing. The tunnel of etcd still relies on its own headroom.

**Test.** `test_retransmissions_of_both_ends_are_paid_for_once` in `tests/link/http/test_http.py`.
