"""This node's etcd member, through its JSON gateway."""

import asyncio
import base64
import contextlib
import shutil
from collections.abc import AsyncIterator, Callable, Collection
from pathlib import Path
from typing import Any

import aiohttp

from cellcascade.core.store.etcd.membership import Bootstrap
from cellcascade.core.store.etcd.process import CLIENT_SOCKET_NAME, format_peer_url, run_etcd
from cellcascade.core.store.interface import Key, Record, StoreUnavailableError, decode_record
from cellcascade.link.rpc import RetryLaterError
from cellcascade.storage.record_file import encode_record

REQUEST_TIMEOUT_S = 2.0
_KEY_PREFIX = b"cellcascade/v1/"


class EtcdMember:
    """Implements Member."""

    def __init__(
        self,
        node_id: str,
        core_ids: Collection[str],
        log_directory: Path,
        socket_directory: str,
        compute_swap_time_s: Callable[[int], float],
    ) -> None:
        self._compute_swap_time_s = compute_swap_time_s
        self._state_bytes = 0
        self._node_id = node_id
        self._core_ids = core_ids
        self._log_directory = log_directory
        self._socket_directory = socket_directory
        connector = aiohttp.UnixConnector(f"{socket_directory}/{CLIENT_SOCKET_NAME}")
        self._session = aiohttp.ClientSession(connector=connector)
        self._membership_lock = asyncio.Lock()
        shutil.rmtree(log_directory, ignore_errors=True)  # On a full disk, the checkpoint needs the space.

    async def aclose(self) -> None:
        await self._session.close()

    @contextlib.asynccontextmanager
    async def run_member(self, bootstrap: Bootstrap | None) -> AsyncIterator[Callable[[], str | None]]:
        with contextlib.suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self._log_directory)
        members = (f"{key}={format_peer_url(key)}" for key in (bootstrap.node_ids if bootstrap else self._core_ids))
        flags = [f"--initial-cluster={','.join(members)}", "--initial-cluster-state=existing"]
        if bootstrap:
            flags[1] = f"--initial-cluster-token={'-'.join(bootstrap.nonces)}"
        async with run_etcd(self._node_id, self._log_directory, self._socket_directory, flags) as etcd:
            yield etcd.describe_exit
        await asyncio.to_thread(shutil.rmtree, self._log_directory, ignore_errors=True)

    async def read_record(self, key: Key) -> Record:
        response = await self._post_request("kv/range", {"key": _encode_key(key)})
        if "kvs" not in response:
            return Record()
        record = decode_record(base64.b64decode(response["kvs"][0].get("value", "")))
        if key == "state":
            self._state_bytes = len(record.value)
        return record

    async def put_record(self, key: Key, expected: Record, record: Record) -> bool:
        put = {"request_put": {"key": _encode_key(key), "value": _encode_value(record)}}
        if key == "state":
            self._state_bytes = max(len(expected.value), len(record.value))
        response = await self._post_request("kv/txn", {"compare": [_compare_record(key, expected)], "success": [put]})
        return bool(response.get("succeeded"))  # The gateway omits a field that is false.

    async def replace_member(self, node_id: str) -> None:
        peer_url = format_peer_url(node_id)
        async with self._membership_lock:
            await self.read_record("leader")  # The list is local, so first apply every committed entry.
            member_ids = await self._read_member_ids()
            if len(member_ids.keys() - {peer_url}) < len(self._core_ids) - 1:
                raise RetryLaterError(f"removing the member of {node_id} would leave a quorum of one")
            if peer_url in member_ids:
                await self._post_request("cluster/member/remove", {"ID": member_ids[peer_url]})
            await self._post_request("cluster/member/add", {"peerURLs": [peer_url]})

    async def move_leader(self, node_id: str) -> None:
        if member_id := (await self._read_member_ids()).get(format_peer_url(node_id)):
            await self._post_request("maintenance/transfer-leadership", {"targetID": member_id})

    async def _read_member_ids(self) -> dict[str, str]:
        """Return the ID of each member, by its peer URL."""
        response = await self._post_request("cluster/member/list", {})
        return {member["peerURLs"][0]: member["ID"] for member in response["members"]}

    async def _post_request(self, path: str, body: dict[str, object]) -> Any:
        timeout_s = REQUEST_TIMEOUT_S + self._compute_swap_time_s(self._state_bytes)
        timeout = aiohttp.ClientTimeout(timeout_s)
        try:
            async with self._session.post(f"http://localhost/v3/{path}", json=body, timeout=timeout) as response:
                if response.status != 200:
                    raise StoreUnavailableError(f"etcd {path} returned {(await response.text())[:200]}")
                return await response.json()
        except TimeoutError as error:
            raise StoreUnavailableError(f"etcd {path} reached no quorum within {timeout_s:.3g} s") from error
        except aiohttp.ClientError as error:
            raise StoreUnavailableError(f"the local etcd member is not running: {type(error).__name__}") from error


def _compare_record(key: Key, expected: Record) -> dict[str, object]:
    """Compare values, not revisions, because a rebuilt cluster numbers its revisions from 1."""
    if expected == Record():
        return {"key": _encode_key(key), "target": "CREATE", "result": "EQUAL", "create_revision": 0}
    return {"key": _encode_key(key), "target": "VALUE", "result": "EQUAL", "value": _encode_value(expected)}


def _encode_value(record: Record) -> str:
    return _encode_bytes(encode_record((record.version, record.value)))


def _encode_key(key: str) -> str:
    return _encode_bytes(_KEY_PREFIX + key.encode())


def _encode_bytes(data: bytes) -> str:
    return base64.b64encode(data).decode()
