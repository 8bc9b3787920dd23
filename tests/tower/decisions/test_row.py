import struct

from cellcascade.protocol.client import DecisionFlag, FallbackReason, Source
from cellcascade.tower.decisions.row import DecisionRow, deliver_decisions, deliver_local_answers
from tests.cascade import load_served_model


def test_each_uncertain_row_gets_a_provisional_and_a_final_record():
    expected = [(0, 3, 4, 1), (1, 3, 4, 1), (0, 2, 0, 2), (1, 3, 8, 0)]
    model, stream = load_served_model(1, for_hub=False), bytearray()
    rows = [DecisionRow(lambda _, data: stream.extend(data), model, index, 0, 0, b"", (1, 0, 0)) for index in range(2)]
    deliver_local_answers(model, [], rows)
    deliver_decisions(rows[:1], Source.ESCALATED, FallbackReason.NONE, DecisionFlag.REDUCED_PRECISION)
    deliver_decisions(rows[1:], Source.LOCAL_FALLBACK, FallbackReason.LINK_LATENCY)
    assert list(struct.iter_unpack("<Q9xBB3xB13x", stream)) == expected  # Request ID, source, reason, flags.
