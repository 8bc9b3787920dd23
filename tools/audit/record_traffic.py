"""Print the IP bytes that this machine sends to each given host, as JSON lines. Needs CAP_NET_RAW."""

import argparse
import json
import select
import socket
import struct
import time
from collections import Counter

ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
SOL_PACKET, PACKET_STATISTICS, SO_RCVBUFFORCE = 263, 6, 33
INTERVAL_S = 0.02


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interface")
    parser.add_argument("hosts", nargs="+")
    options = parser.parse_args()
    hosts = {socket.inet_aton(socket.gethostbyname(host)): host for host in options.hosts}
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)
    capture.bind((options.interface, ETH_P_ALL))
    while True:
        time.sleep(INTERVAL_S)
        sent_bytes = Counter()
        while select.select([capture], [], [], 0)[0]:
            header, (_, protocol, packet_type, *_) = capture.recvfrom(20)
            if protocol == ETH_P_IP and packet_type == socket.PACKET_OUTGOING and header[16:20] in hosts:
                sent_bytes[hosts[header[16:20]]] += int.from_bytes(header[2:4])
        _, drop_count = struct.unpack("II", capture.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        if sent_bytes or drop_count:
            event = {"event": "traffic", "monotonic_ns": time.monotonic_ns(), "bytes": sent_bytes, "drops": drop_count}
            print(json.dumps(event) + "\n", end="", flush=True)  # One write, so that a kill cannot omit the newline.


if __name__ == "__main__":
    main()
