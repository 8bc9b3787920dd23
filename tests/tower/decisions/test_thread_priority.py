import os
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from cellcascade.pacing import enable_pacing
from cellcascade.tower.decisions import thread_priority
from cellcascade.tower.decisions.thread_priority import WorkerThreadPriority

requires_permission = pytest.mark.skipif(not thread_priority._can_restore_priority(), reason="RLIMIT_NICE is too low")


@pytest.fixture
def thread_id():
    with ThreadPoolExecutor(1) as executor:
        yield executor.submit(threading.get_native_id).result()


@requires_permission
async def test_threads_have_idle_priority_only_with_a_slow_model_and_while_they_progress(thread_id, monkeypatch):
    enable_pacing(tower_count=1)
    priority, now_s, worker_cpu_s, runnable_ids = WorkerThreadPriority(), 0, 0, set()
    clock = SimpleNamespace(monotonic=lambda: now_s, process_time=lambda: worker_cpu_s, thread_time=lambda: 0)
    monkeypatch.setattr(thread_priority, "time", clock)
    monkeypatch.setattr(thread_priority, "_is_runnable", lambda thread_id: thread_id in runnable_ids)
    for is_model_slow, cpu_share, is_runnable, expected_policy in [
        (False, 0.1, True, os.SCHED_OTHER),
        (True, 0.1, True, os.SCHED_IDLE),
        (True, 0.003, True, os.SCHED_OTHER),
        (True, 0.003, False, os.SCHED_IDLE),
        (False, 0.1, True, os.SCHED_OTHER),
    ]:
        now_s, worker_cpu_s, runnable_ids = now_s + 1, worker_cpu_s + cpu_share, {thread_id} if is_runnable else set()
        priority.update_policy(is_model_slow)
        assert (os.sched_getscheduler(thread_id), os.sched_getscheduler(0)) == (expected_policy, os.SCHED_OTHER)


async def test_priority_is_not_lowered_without_permission_to_restore_it(thread_id, monkeypatch):
    enable_pacing(tower_count=1)
    monkeypatch.setattr(thread_priority, "_can_restore_priority", lambda: False)
    monkeypatch.setattr(thread_priority, "_is_runnable", lambda thread_id: False)
    WorkerThreadPriority().update_policy(is_model_slow=True)
    assert os.sched_getscheduler(thread_id) == os.SCHED_OTHER


def test_running_thread_is_runnable_and_a_missing_one_is_not():
    assert thread_priority._is_runnable(threading.get_native_id())
    assert not thread_priority._is_runnable(1 << 23)
