"""A deterministic NodeSigner for simulated hub machines, which have no certificates."""

import hashlib

from cellcascade.config.fleet import Role
from cellcascade.errors import InputError

SIMULATED_SERIAL = "1"


class SimulatedSigner:
    def sign_message(self, message: bytes) -> bytes:
        return hashlib.sha256(message).digest()

    def verify_message(self, message: bytes, signature: bytes, role: Role) -> set[str]:
        if signature != self.sign_message(message):
            raise InputError(f"the signature is not that of a {role} node")
        return {SIMULATED_SERIAL}
