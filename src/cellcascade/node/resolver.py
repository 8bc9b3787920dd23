"""Resolves host names for all nodes of a process. Only the first lookup of a name makes its callers wait."""

import asyncio
import contextlib
import ipaddress
import math
import socket
import threading
import time
from collections import defaultdict
from concurrent.futures import Future
from dataclasses import dataclass

LOOKUP_TIMEOUT_S = 35.0
"""By default, glibc tries each of up to three name servers twice, and waits up to 5 s for each."""
REFRESH_INTERVAL_S = 5.0


@dataclass
class _CacheEntry:
    addresses: tuple[str, ...] = ()
    """The result of the latest successful lookup. TLS rejects an address that now belongs to another host."""
    refresh_s: float = -math.inf
    lookup: Future[OSError | None] | None = None


_cache: defaultdict[str, _CacheEntry] = defaultdict(_CacheEntry)


async def resolve_host(host: str) -> tuple[str, ...]:
    """Return the IP addresses of `host` in the system's order of preference, or raise OSError.

    Known addresses are returned at once, and refreshed in the background. A lookup continues if its caller is
    cancelled, so a retry succeeds even if the name server is slower than the caller's timeout.
    """
    with contextlib.suppress(ValueError):
        return (str(ipaddress.ip_address(host)),)
    entry = _cache[host]
    if entry.lookup is None or (entry.lookup.done() and time.monotonic() >= entry.refresh_s):
        entry.lookup = Future()
        entry.lookup.set_running_or_notify_cancel()
        # In a shared pool, a blocked lookup would delay disk writes and other lookups, and the process's exit.
        threading.Thread(target=_run_lookup, args=(host, entry, entry.lookup), name="resolver", daemon=True).start()
    if not entry.addresses:
        try:
            error = await asyncio.wait_for(asyncio.wrap_future(entry.lookup), LOOKUP_TIMEOUT_S)
        except TimeoutError:
            error = OSError(f"no name server responded within {LOOKUP_TIMEOUT_S:g} s")
        if error:
            raise socket.gaierror(error.errno, f"cannot resolve {host}: {error.strerror or error}")
    return entry.addresses


def get_address_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def _run_lookup(host: str, entry: _CacheEntry, lookup: Future[OSError | None]) -> None:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except OSError as error:
        if entry.addresses:
            entry.refresh_s = time.monotonic() + REFRESH_INTERVAL_S
        lookup.set_result(error)
    else:
        entry.addresses = tuple(dict.fromkeys(str(result[4][0]) for result in results))
        entry.refresh_s = time.monotonic() + REFRESH_INTERVAL_S
        lookup.set_result(None)
