"""IP addresses and DNS names in the fleet file."""

import ipaddress
import re

from cellcascade.errors import InputError

_DNS_NAME = re.compile(r"(?=.{1,254}\Z)(?!-)[\w-]{1,63}(?<!-)(\.(?!-)[\w-]{1,63}(?<!-))*\.?", re.ASCII)
_ADDRESS_LIKE = re.compile(r".*:.*|(.*\.)?(\d+|0x[0-9a-f]*)\.?|(\d+\.){3}[^.]*", re.IGNORECASE)
"""The resolver would read `10.1.9` as 10.1.0.9 and `010` as octal, so such a host is never taken for a DNS name."""


def normalize_host(host: str, name: str = "host") -> str:
    """Return the canonical spelling of `host`; raise InputError that calls it `name`."""
    if _ADDRESS_LIKE.fullmatch(host) and "%" not in host:
        try:
            return str(ipaddress.IPv6Address(host) if host.count(":") > 1 else ipaddress.IPv4Address(host))
        except ValueError as error:
            raise InputError(f"{name} is {host!r}, which is not a valid IP address: {error}") from error
    if not _DNS_NAME.fullmatch(host):
        raise InputError(f"{name} is {host!r}; expected a DNS name, or an IP address without a port or zone")
    return host.lower()


def format_endpoint(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
