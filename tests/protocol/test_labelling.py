import numpy as np
import pytest

from cellcascade.protocol.client import Source, get_decision_dtype, get_decision_struct
from cellcascade.protocol.labelling import PendingCall, split_records

pack_record = get_decision_struct(2).pack
LOCAL = pack_record(0, 1, 0.5, 0, 1, 0, 0, 2, 0, 0.75, 0.25)
PROVISIONAL = pack_record(1, 1, 0.0, 0, 3, 4, 0, 2, 1, 0.5, 0.5)
ESCALATED = pack_record(1, 1, 0.0, 0, 2, 0, 1, 2, 2, 0.0, 1.0)


@pytest.mark.parametrize(
    ("start_ms", "expected"),
    [
        (1, [(Source.LOCAL, 0, False), (Source.ESCALATED, 1, True)]),
        (18, [(Source.LOCAL_FALLBACK, 0, False), (Source.ESCALATED, 1, True)]),
        (58, [(Source.LOCAL_FALLBACK, 0, False), (Source.LOCAL_FALLBACK, 0, False)]),
    ],
)
def test_labels_are_true_after_a_slow_conversion(start_ms, expected):
    call, now_ms = PendingCall(range(2), issued_ns=0), start_ms
    for record in split_records(2, PROVISIONAL + ESCALATED + LOCAL):
        call.add_record(*record)

    def decode_slowly(records):
        nonlocal now_ms
        now_ms += 3
        return np.frombuffer(b"".join(records), get_decision_dtype(2))

    decisions = call.build_result(decode_slowly, lambda: now_ms * 10**6)
    assert [(item["source"], item["action"], item["flags"] == 2) for item in decisions] == expected
