"""Ties a node's directories to one deployment, whose generation numbers and keys mean nothing in another."""

import contextlib
from pathlib import Path

from cellcascade.errors import InputError
from cellcascade.storage.file_disk import FileDisk
from cellcascade.storage.record_file import read_record, write_record

MARKER_FILE = "deployment"


def check_deployment_id(directory: Path, stored_id: str, expected_id: str) -> None:
    if stored_id != expected_id:
        raise InputError(
            f"{directory} holds files of another deployment (ID {stored_id[:8]}; the credentials have "
            f"{expected_id[:8]}). Install its credentials, or follow docs/fleet-changes.md#replace-a-deployment"
        )


def claim_directory(disk: FileDisk, deployment_id: str) -> None:
    """Mark `disk`, or raise InputError if it has the marker of another deployment.

    A node must start with a full or failing disk, so an I/O error leaves the marker to a later start.
    """
    with contextlib.suppress(OSError):
        if (stored_id := read_record(disk, MARKER_FILE, str)) is None:
            write_record(disk, MARKER_FILE, deployment_id)
        else:
            check_deployment_id(disk.root, stored_id, deployment_id)
