"""A mock of the system's resolver."""

import socket
import threading
from collections import Counter

from cellcascade.node.resolver import get_address_family


class MockNameServer:
    """Resolves the names in `addresses`. Every lookup of a name blocks while `is_responding` is clear."""

    def __init__(self):
        self.addresses = {}
        self.lookup_counts = Counter()
        self.is_responding = threading.Event()
        self.is_responding.set()
        self._get_address_info = socket.getaddrinfo

    def get_address_info(self, host, port, family=0, type=0, proto=0, flags=0):
        if not host.endswith((".test", ".invalid")):
            return self._get_address_info(host, port, family, type, proto, flags)
        self.lookup_counts[host] += 1
        self.is_responding.wait()
        if host not in self.addresses:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return [(get_address_family(address), type, 0, "", (address, port)) for address in self.addresses[host]]
