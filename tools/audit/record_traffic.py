"""Print the IP bytes that leave this machine, by source and destination, as JSON lines. Needs CAP_NET_RAW."""

import json
import socket
import struct
import time
from collections import Counter

ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
SOL_PACKET, PACKET_STATISTICS, SO_TIMESTAMPNS = 263, 6, 35
INTERVAL_NS = 20_000_000


def receive_packet(capture: socket.socket) -> tuple | None:
    try:
        return capture.recvmsg(20, 32, socket.MSG_DONTWAIT)
    except BlockingIOError:
        return None


def main() -> None:
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    capture.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 25)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    while True:
        time.sleep(INTERVAL_NS / 1e9)
        sent_bytes, offset_ns = Counter(), time.monotonic_ns() - time.time_ns()
        while packet := receive_packet(capture):
            header, [(*_, timestamp)], _, (_, protocol, packet_type, *_) = packet
            if protocol == ETH_P_IP and packet_type == socket.PACKET_OUTGOING:
                seconds, nanoseconds = struct.unpack("qq", timestamp)
                time_ns = (seconds * 10**9 + nanoseconds + offset_ns) // INTERVAL_NS * INTERVAL_NS
                sent_bytes[time_ns, *map(socket.inet_ntoa, (header[12:16], header[16:20]))] += int.from_bytes(
                    header[2:4]
                )
        _, drop_count = struct.unpack("II", capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        if sent_bytes or drop_count:
            rows = [[*key, byte_count] for key, byte_count in sent_bytes.items()]
            event = {"event": "traffic", "monotonic_ns": time.monotonic_ns(), "rows": rows, "drops": drop_count}
            print(json.dumps(event) + "\n", end="", flush=True)  # One write, so that a kill cannot omit the newline.


if __name__ == "__main__":
    main()
