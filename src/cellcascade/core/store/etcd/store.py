"""The store on etcd 3.4, through the JSON gateway of this node's own member."""

import base64
from typing import Any

import aiohttp

from cellcascade.core.store.interface import Key, Record, StoreUnavailableError, decode_record
from cellcascade.storage.record_file import encode_record

REQUEST_TIMEOUT_S = 2.0
_KEY_PREFIX = b"cellcascade/v1/"


class EtcdStore:
    def __init__(self, socket_path: str) -> None:
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        self._session = aiohttp.ClientSession(connector=aiohttp.UnixConnector(socket_path), timeout=timeout)
        self._confirmed_state: Record | None = None

    async def aclose(self) -> None:
        await self._session.close()

    async def read_record(self, key: Key) -> Record:
        if key != "state":
            return await self.read_unconfirmed(key) or Record()
        while (record := await self.read_unconfirmed(key)) is not None:
            if await self._confirm_state(record):
                return record
        raise StoreUnavailableError("the new etcd cluster has not received the state yet")

    async def swap_record(self, key: Key, expected: Record, value: bytes) -> Record | None:
        record = Record(expected.version + 1, value)
        if not await self._put_if(_compare_record(key, expected), key, encode_record(record)):
            return None
        if key == "state" and not await self._confirm_state(record):
            raise StoreUnavailableError(f"version {record.version} was replaced before it could be confirmed")
        return record

    async def read_unconfirmed(self, key: Key) -> Record | None:
        """Read linearizably, without `_confirm_state`. Return None if the key does not exist."""
        response = await self._post_request("kv/range", {"key": _encode_key(key)})
        return decode_record(base64.b64decode(response["kvs"][0].get("value", ""))) if "kvs" in response else None

    async def seed_state(self, record: Record) -> None:
        """Give a new cluster its first state. This does nothing if the cluster has one."""
        await self._put_if(_compare_record("state", Record()), "state", encode_record(record))

    async def list_members(self) -> dict[str, str]:
        """Return the member IDs by peer URL."""
        await self.read_unconfirmed("state")  # The list is local, so first apply every committed entry.
        response = await self._post_request("cluster/member/list", {})
        return {member["peerURLs"][0]: member["ID"] for member in response["members"]}

    async def remove_member(self, member_id: str) -> None:
        await self._post_request("cluster/member/remove", {"ID": member_id})

    async def add_member(self, peer_url: str) -> None:
        await self._post_request("cluster/member/add", {"peerURLs": [peer_url]})

    async def _confirm_state(self, record: Record) -> bool:
        """Make a quorum's logs mark `record` as committed. Return False if it is no longer the state.

        etcd syncs its commit index only together with the next entry, and recovery without a quorum
        (`--force-new-cluster`) discards the entries above that index. So no state is used before a later write.
        """
        if record != self._confirmed_state:
            if not await self._put_if(_compare_record("state", record), "barrier", b""):
                return False
            self._confirmed_state = record
        return True

    async def _put_if(self, comparison: dict[str, object], key: str, data: bytes) -> bool:
        put = {"request_put": {"key": _encode_key(key), "value": _encode_bytes(data)}}
        response = await self._post_request("kv/txn", {"compare": [comparison], "success": [put]})
        return bool(response.get("succeeded"))  # The gateway omits a field that is false.

    async def _post_request(self, path: str, body: dict[str, object]) -> Any:
        try:
            async with self._session.post(f"http://localhost/v3/{path}", json=body) as response:
                if response.status != 200:
                    raise StoreUnavailableError(f"etcd {path} returned {(await response.text())[:200]}")
                return await response.json()
        except TimeoutError as error:
            raise StoreUnavailableError(f"etcd {path} reached no quorum within {REQUEST_TIMEOUT_S:g} s") from error
        except aiohttp.ClientError as error:
            raise StoreUnavailableError(f"the local etcd member is not running: {type(error).__name__}") from error


def _compare_record(key: Key, expected: Record) -> dict[str, object]:
    """Compare values, not revisions, because a rebuilt cluster numbers its revisions from 1."""
    if expected == Record():
        return {"key": _encode_key(key), "target": "CREATE", "result": "EQUAL", "create_revision": 0}
    value = _encode_bytes(encode_record(expected))
    return {"key": _encode_key(key), "target": "VALUE", "result": "EQUAL", "value": value}


def _encode_key(key: str) -> str:
    return _encode_bytes(_KEY_PREFIX + key.encode())


def _encode_bytes(data: bytes) -> str:
    return base64.b64encode(data).decode()
