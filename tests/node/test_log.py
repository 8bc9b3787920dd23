import json
import os
import select
import threading
from itertools import pairwise

import pytest

from cellcascade.node.log import MAX_QUEUED_BYTES, LogWriter


def test_line_is_written_before_the_call_returns():
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb"):
        LogWriter(write_descriptor).write_record({"event": "started"})
        assert json.loads(reader.readline())["event"] == "started"


@pytest.mark.parametrize("text", ["x" * 4000, "x" * 100_000, '"\n' * 3000, "\0é€" * 3000], ids=len)
def test_long_record_is_one_atomic_write_that_keeps_both_ends_of_its_values(text):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb"), open(write_descriptor, "wb"):
        fields = {"event": "node_failed", "count": 3, "errors": [text], "traceback": f"first{text}last"}
        LogWriter(write_descriptor).write_record(fields)
        line = os.read(read_descriptor, select.PIPE_BUF)
    record = json.loads(line)
    assert line.endswith(b"\n") and (record["event"], record["count"]) == ("node_failed", 3)
    assert record["traceback"].startswith(f"first{text[:100]}") and record["traceback"].endswith(f"{text[-100:]}last")


def test_stopped_reader_does_not_block_and_every_line_is_written_or_counted():
    read_descriptor, write_descriptor = os.pipe()
    writer, record_count = LogWriter(write_descriptor), 2 * MAX_QUEUED_BYTES // 3000

    def write_records():
        for index in range(record_count):
            writer.write_record({"index": index, "text": "x" * (index % 2 * 6000)})

    with open(write_descriptor, "wb"), open(read_descriptor, "rb") as reader:
        thread = threading.Thread(target=write_records)
        thread.start()
        thread.join(30)
        assert not thread.is_alive()
        records = [json.loads(reader.readline()) for _ in range(100)]
        writer.write_record({"index": record_count})
        while records[-1]["index"] != record_count:
            records.append(json.loads(reader.readline()))
    assert records[0]["index"] == 0 and len(records) < record_count
    for previous, record in pairwise(records):
        assert record["index"] == previous["index"] + 1 + record.get("dropped_line_count", 0)
