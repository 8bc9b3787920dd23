from unittest import mock

import pytest

from cellcascade.background import pacing


@pytest.mark.parametrize("preempted_s", [0, 0.0005, 0.001])
def test_a_job_gets_three_quarters_of_the_spare_cpu_although_its_parent_preempts_it(monkeypatch, preempted_s):
    clock = mock.Mock(now_s=0.0, cpu_s=0.0)
    clock.monotonic, clock.thread_time = lambda: clock.now_s, lambda: clock.cpu_s
    clock.clock_gettime = lambda parent_clock: 0.4 * clock.now_s

    def sleep_with_overshoot(readers, writers, errors, timeout_s):
        clock.now_s += timeout_s + 0.0001

    signal = mock.Mock()
    monkeypatch.setattr(pacing, "time", clock)
    monkeypatch.setattr(pacing, "signal", signal)
    monkeypatch.setattr(pacing, "select", mock.Mock(select=sleep_with_overshoot))
    monkeypatch.setattr(pacing, "_set_policy", lambda policy: True)
    with pacing.Pacer(1, pid=1, on_process_exit=pytest.fail).limit_cpu():
        _, handle_alarm = signal.signal.call_args.args
        for _ in range(2000):
            clock.cpu_s += 0.001
            clock.now_s += 0.001 + preempted_s
            handle_alarm()
    assert clock.cpu_s / clock.now_s == pytest.approx(0.75 * 0.6, abs=0.01)
