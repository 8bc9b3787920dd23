import os
import time

import pytest

from cellcascade.admin.first_publish import MAX_MARKER_AGE_S, is_marker_old, write_marker


@pytest.mark.parametrize("has_time", [True, False])
def test_marker_becomes_old_after_a_day(tmp_path, monkeypatch, has_time):
    marker, later_s = tmp_path / "unpublished", time.time() + MAX_MARKER_AGE_S + 60
    write_marker(marker) if has_time else marker.touch()
    assert not is_marker_old(marker)

    monkeypatch.setattr(time, "time", lambda: later_s)
    if has_time:
        os.utime(marker, (later_s, later_s))  # A copy gets a new modification time.
    assert is_marker_old(marker)
