import socket

import numpy as np
import pytest

from cellcascade.lab.load import connection
from cellcascade.protocol.client import DecisionFlag, FrameKind, Source, encode_frame, get_decision_dtype

PROVISIONAL = Source.LOCAL_FALLBACK


def take_decisions(client):
    steps = client.take_decisions()
    with pytest.raises(StopIteration) as end:
        while True:
            next(steps)
    return end.value.value


@pytest.mark.parametrize("takes_after_each_poll", [False, True])
@pytest.mark.parametrize(
    ("sources_by_poll_ms", "expected"),
    [
        ({19: Source.LOCAL}, [(Source.LOCAL, 19)]),
        ({21: Source.LOCAL}, [(Source.LOCAL_FALLBACK, 21)]),
        ({5: PROVISIONAL, 56: None, 58: Source.ESCALATED}, [(Source.ESCALATED, 58)]),
        ({5: PROVISIONAL, 57: None, 58: Source.ESCALATED}, [(Source.LOCAL_FALLBACK, 57)]),
        ({5: PROVISIONAL, 70: Source.ESCALATED}, [(Source.LOCAL_FALLBACK, 70)]),
        ({58: None, 80: PROVISIONAL}, [(Source.LOCAL_FALLBACK, 80)]),
        ({5: PROVISIONAL, 56: None}, []),
        ({5: Source.LOCAL, 6: Source.LOCAL}, [(Source.LOCAL, 5), (Source.LOCAL, 6)]),
    ],
)
def test_label_and_time_follow_the_polls(monkeypatch, tmp_path, sources_by_poll_ms, expected, takes_after_each_poll):
    monkeypatch.chdir(tmp_path)
    poller, batches = connection.Poller(), []
    client = connection.Connection("tower.sock", poller, 3, lambda records: np.zeros(len(records), np.int64))
    with socket.create_server("tower.sock", family=socket.AF_UNIX) as listener:
        client.send_frame(b"request", 0)
        with listener.accept()[0] as tower:
            for time_ms, source in sources_by_poll_ms.items():
                monkeypatch.setattr(connection.time, "monotonic_ns", lambda time_ms=time_ms: time_ms * 10**6)
                if source:
                    record = np.zeros(1, get_decision_dtype(2))
                    record["source"], record["flags"] = source, DecisionFlag.PROVISIONAL * (source is PROVISIONAL)
                    tower.send(encode_frame(FrameKind.DECISIONS, 2, record.tobytes()))
                poller.poll_connections()
                batches += take_decisions(client) if takes_after_each_poll else []
    client.close()
    batches += take_decisions(client)
    rows = [row for records, times_ns in batches for row in zip(records["source"], times_ns // 10**6, strict=True)]
    assert rows == expected
