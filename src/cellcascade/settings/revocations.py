"""The revocations and retirements that a node has seen. They only accumulate."""

from typing import Literal, Protocol

import msgspec

REVOCATIONS_FILE = "revocations"


class RevocationSource(Protocol):
    @property
    def revoked_certificates(self) -> frozenset[str]: ...

    @property
    def retired_authorities(self) -> frozenset[str]: ...


class Revocations(msgspec.Struct, frozen=True):
    deployment_id: str
    revoked_certificates: frozenset[str] = frozenset()
    retired_authorities: frozenset[str] = frozenset()
    format_version: Literal[1] = 1

    def merge_source(self, source: RevocationSource) -> "Revocations":
        """Return the union with the revocations of a fleet file or of signed settings.

        An unchanged result is the same object, which makes later comparisons cheap.
        """
        merged = Revocations(
            self.deployment_id,
            self.revoked_certificates | source.revoked_certificates,
            self.retired_authorities | source.retired_authorities,
        )
        return self if merged == self else merged
