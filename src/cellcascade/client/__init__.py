"""Typed clients that ask a tower for decisions and report outcomes."""

from cellcascade.client.async_client import AsyncTowerClient
from cellcascade.client.records import Decision, NotReadyError, OverloadedError, TowerError
from cellcascade.client.sync_client import TowerClient
from cellcascade.errors import InputError
from cellcascade.model.schema import Schema
from cellcascade.model.spec import DecisionType
from cellcascade.protocol.client import FallbackReason, Source

__all__ = [
    "AsyncTowerClient",
    "Decision",
    "DecisionType",
    "FallbackReason",
    "InputError",
    "NotReadyError",
    "OverloadedError",
    "Schema",
    "Source",
    "TowerClient",
    "TowerError",
]
