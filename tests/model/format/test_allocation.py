import numpy as np

from cellcascade.model.format import allocation
from tests.waiting import block_until


def test_pages_are_released_only_after_the_last_view_is_dropped(monkeypatch):
    monkeypatch.setattr(allocation, "is_pacing_enabled", lambda: True)
    arrays = [allocation.allocate_bytes(3_000_000) for _ in range(3)]
    mappings = [array.base.obj for array in arrays]
    for index in range(3):
        arrays[index].fill(1)
    views = [arrays[0].view(np.int8)[10:], np.frombuffer(arrays[1].data.toreadonly(), np.int8)]
    while arrays:
        del arrays[0]
    wait_until_released(mappings[2])
    assert all(view.all() for view in views)
    views.clear()
    for mapping in mappings:
        wait_until_released(mapping)


def wait_until_released(mapping):
    block_until(lambda: mapping.find(b"\1") < 0)
