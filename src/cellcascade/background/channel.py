"""Carries function calls and their results over a socket pair, as MessagePack that type annotations decode."""

import functools
import inspect
import os
import pkgutil
import socket
import typing
import weakref
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cellcascade.background.objects import BackgroundObject
from cellcascade.background.shared_memory import SharedMapping, find_mapping, get_address, map_descriptor
from cellcascade.storage.archive_disk import ArchiveDisk, get_archive
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk

_MAX_PART_BYTES = 96 << 10
_MAX_DESCRIPTOR_COUNT = 253
_ARCHIVE_EXT_CODE = 1

Call = tuple[str, dict[str, Any]]
"""The qualified name of a function, and its arguments by name."""
Packet = tuple[tuple[bytes, memoryview], list[SharedMapping]]


class Channel:
    """One end of a SOCK_SEQPACKET pair. Shared arrays travel as file descriptors, and disks and stores as paths."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.objects: dict[int, BackgroundObject[Any]] = {}
        """The objects that the other end has sent, by its ID."""
        self.released_ids: list[int] = []
        """The sent objects whose handles no longer exist."""
        self._received = bytearray()
        self._sent_objects = weakref.WeakSet[BackgroundObject[Any]]()
        self._mappings: list[SharedMapping] = []

    def encode_packets(self, message: object) -> list[Packet]:
        """The first byte of a packet is 1 if it is the last of its message. That one carries the descriptors."""
        data = memoryview(msgspec.msgpack.encode(message, enc_hook=self._encode_value))
        mappings, self._mappings = self._mappings, []
        *parts, last_part = (data[offset : offset + _MAX_PART_BYTES] for offset in range(0, len(data), _MAX_PART_BYTES))
        return [*(((b"\0", part), []) for part in parts), ((b"\1", last_part), mappings)]

    def send_packet(self, packet: Packet) -> None:
        socket.send_fds(self.socket, packet[0], [mapping.descriptor for mapping in packet[1]])

    def receive_message(self, handle_message: Callable[..., None]) -> None:
        """Read one packet, or raise OSError. `handle_message` may convert the fields of the message that it ends."""
        data, descriptors, flags, _ = socket.recv_fds(self.socket, 1 + _MAX_PART_BYTES, _MAX_DESCRIPTOR_COUNT)
        self._mappings = [map_descriptor(descriptor) for descriptor in descriptors]
        try:
            if not data or flags & socket.MSG_CTRUNC:
                raise ConnectionError("too many open files" if data else "the process has ended")
            self._received += data[1:]
            if data[0]:
                message, self._received = self._received, bytearray()
                handle_message(*msgspec.msgpack.decode(message))
        finally:
            self._mappings = []

    def convert_call(self, name: str, arguments: dict[str, Any]) -> "functools.partial[Any]":
        function, types = _resolve_function(name)
        return functools.partial(
            function, **{key: self._convert_value(arguments[key], types[key]) for key in arguments}
        )

    def convert_result(self, name: str, value: Any) -> Any:
        return self._convert_value(value, _resolve_function(name)[1]["return"])

    def _convert_value(self, value: Any, value_type: Any) -> Any:
        if isinstance(value, msgspec.msgpack.Ext):
            root = os.fsdecode(bytes(value.data))
            if value.code == _ARCHIVE_EXT_CODE:
                return get_archive(Path(root))
            blobs = _open_store(root)
            return blobs if value_type is BlobStore else blobs.disk
        value_type = bytes if value_type == bytes | memoryview else value_type
        return msgspec.convert(value, value_type, dec_hook=self._decode_value)

    def _encode_value(self, value: object) -> object:
        if isinstance(value, np.ndarray):
            if (mapping := find_mapping(value)) is None or not value.flags.c_contiguous:
                return value.dtype.str, value.shape, value.tobytes(), 0
            if mapping not in self._mappings:
                self._mappings.append(mapping)
            return value.dtype.str, value.shape, self._mappings.index(mapping), get_address(value) - mapping.address
        if isinstance(value, BackgroundObject):
            if value in self._sent_objects:
                return value.id, None
            self._sent_objects.add(value)
            weakref.finalize(value, self.released_ids.append, value.id)
            return value.id, describe_call(value.factory, value.args, value.kwargs)
        disk = value.disk if isinstance(value, BlobStore) else value
        assert isinstance(disk, FileDisk), f"a job cannot take a {type(disk).__name__}"
        return msgspec.msgpack.Ext(_ARCHIVE_EXT_CODE if isinstance(value, ArchiveDisk) else 0, bytes(disk.root))

    def _decode_value(self, value_type: Any, fields: Any) -> object:
        if typing.get_origin(value_type) is BackgroundObject:
            object_id, call = fields
            if call:
                self.objects[object_id] = BackgroundObject(self.convert_call(*call))
            return self.objects[object_id]
        dtype, shape, source, offset = fields
        buffer = self._mappings[source] if isinstance(source, int) else source
        return np.ndarray(shape, dtype, buffer, offset)


def describe_call(function: Callable[..., Any], args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call:
    if inspect.ismethod(function):
        args = (function.__self__, *args)
    name = f"{function.__module__}:{function.__qualname__}"
    return name, dict(zip(_resolve_function(name)[1], args, strict=False)) | kwargs


@functools.cache
def _resolve_function(name: str) -> tuple[Callable[..., Any], dict[str, Any]]:
    """Return the function, and the types of its parameters, in order, and of its result."""
    function = pkgutil.resolve_name(name)
    signature = inspect.signature(function, eval_str=True)
    types = {
        key: pkgutil.resolve_name(name.rpartition(".")[0]) if key == "self" else parameter.annotation
        for key, parameter in signature.parameters.items()
    }
    result_type = signature.return_annotation
    is_generator = typing.get_origin(result_type) is Generator
    return function, types | {"return": typing.get_args(result_type)[2] if is_generator else result_type}


@functools.cache
def _open_store(root: str) -> BlobStore:
    return BlobStore(FileDisk(Path(root), is_read_only=True))  # The tower has prepared the directory for writes.
