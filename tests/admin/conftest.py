import pytest

from cellcascade.admin import push
from tests.admin.stub_core import StubCore


@pytest.fixture
def core(tmp_path, monkeypatch):
    monkeypatch.setattr(push, "PROGRESS_INTERVAL_S", 0)
    return StubCore(tmp_path / "deployment")
