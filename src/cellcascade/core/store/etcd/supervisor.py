"""Keeps one etcd member of this node in the cluster, by the rules of `membership`."""

import asyncio
import contextlib
import secrets
import shutil
from pathlib import Path

from cellcascade.core.store.etcd.membership import (
    GET_MEMBER_STATUS,
    MEMBER_COUNT,
    REPLACE_MEMBER,
    Bootstrap,
    Running,
    StallDetector,
    Statuses,
    StatusResponse,
    Stopped,
    list_quorum_nodes,
    select_bootstrap,
)
from cellcascade.core.store.etcd.process import CLIENT_SOCKET_NAME, format_peer_url, open_socket_directory, run_etcd
from cellcascade.core.store.etcd.store import REQUEST_TIMEOUT_S, EtcdStore
from cellcascade.core.store.interface import CorruptStoreError, Record, StoreUnavailableError
from cellcascade.core.store.replicated_blobs import list_peer_ids
from cellcascade.link.rpc import CallError, Empty, Peer, RetryLaterError, Router, Transport
from cellcascade.node.context import NodeContext
from cellcascade.storage.record_file import read_record, write_record

CHECKPOINT_NAME = "etcd/checkpoint"
"""The newest state that this node has read from etcd. It is written before a member's log is deleted."""
POLL_INTERVAL_S = 0.2
STATUS_TIMEOUT_S = 1.5
MAX_RESTART_DELAY_S = 4.0
LOG_READ_ATTEMPT_COUNT = 150
_RESOURCE_ERRORS = ("no space left", "file too large", "quota exceeded", "too many open files", "cannot allocate")


class EtcdSupervisor:
    def __init__(
        self,
        context: NodeContext,
        transport: Transport,
        router: Router,
        store: EtcdStore,
        directory: Path,
        socket_directory: str,
    ) -> None:
        self._context = context
        self._transport = transport
        self._store = store
        self._log_directory = directory / "data"
        self._socket_directory = socket_directory
        self._status: Stopped | Running = Stopped(secrets.token_hex(8), None)
        self._checkpoint = read_record(context.disk, CHECKPOINT_NAME, Record) or Record()
        self._restart_delay_s = 0.0
        self._stall_count = 0
        self._membership_lock = asyncio.Lock()
        router.add_handler(GET_MEMBER_STATUS, self._get_status)
        router.add_handler(REPLACE_MEMBER, self._replace_member)

    async def run(self) -> None:
        while True:
            try:
                reason = await self._run_member(await self._wait_for_cluster())
            except OSError as error:
                reason = str(error)
            self._set_status(Stopped(secrets.token_hex(8), None))
            self._context.log.emit_event("etcd_stopped", "warning", reason=reason)
            await asyncio.sleep(self._restart_delay_s)
            self._restart_delay_s = min(2 * self._restart_delay_s + POLL_INTERVAL_S, MAX_RESTART_DELAY_S)

    async def _wait_for_cluster(self) -> Bootstrap | None:
        """Return the new cluster to start, or None once a live quorum has added a member for this node."""
        await self._save_checkpoint(self._checkpoint)  # A node with a full disk must not disturb the membership.
        previous_statuses: Statuses = {}
        while True:
            assert isinstance(self._status, Stopped)
            statuses = {self._context.node_id: self._status, **await self._poll_peers()}
            quorum_ids = list_quorum_nodes(statuses)
            if bootstrap := select_bootstrap(self._status.nonce, statuses, previous_statuses):
                return bootstrap
            for peer_id in quorum_ids:
                with contextlib.suppress(CallError):
                    await self._transport.call_method(peer_id, REPLACE_MEMBER, Empty(), 4 * REQUEST_TIMEOUT_S)
                    return None
            if not quorum_ids and self._status.state is None:
                await self._save_checkpoint(await self._read_log())
                await self._delete_log()
                self._set_status(Stopped(self._status.nonce, self._checkpoint))
                self._context.log.emit_event("etcd_awaiting_all_nodes", state_version=self._checkpoint.version)
            previous_statuses = statuses
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _run_member(self, bootstrap: Bootstrap | None) -> str:
        """Run a new member until it fails, and return the reason."""
        self._set_status(Running(False, bootstrap))
        await self._delete_log()
        members = ",".join(f"{core.id}={format_peer_url(core.id)}" for core in self._context.fleet.cores)
        flags = [f"--initial-cluster={members}", f"--initial-cluster-state={'new' if bootstrap else 'existing'}"]
        if bootstrap:
            flags.append(f"--initial-cluster-token={'-'.join(bootstrap.nonces)}")
        self._context.log.emit_event("etcd_started", cluster="new" if bootstrap else "existing")
        detector = StallDetector(bootstrap, self._stall_count)
        async with run_etcd(self._context.node_id, self._log_directory, self._socket_directory, flags) as etcd:
            while etcd.exit_code is None:
                await asyncio.sleep(POLL_INTERVAL_S)
                try:
                    if bootstrap and self._status != Running(True, bootstrap):
                        await self._store.seed_state(bootstrap.state)
                    await self._check_member()
                except CorruptStoreError as error:
                    return str(error)
                except StoreUnavailableError:
                    self._set_status(Running(False, bootstrap))
                    if detector.should_stop(await self._poll_peers(), asyncio.get_running_loop().time()):
                        self._stall_count += 1
                        return "the member cannot regain a quorum"
                else:
                    self._set_status(Running(True, bootstrap))
                    self._restart_delay_s, self._stall_count = 0.0, 0
                    detector.reset_timer()
            return f"etcd exited with code {etcd.exit_code}: {etcd.output_tail[-2000:]}"

    async def _check_member(self) -> None:
        await self._store.read_record("leader")
        if (state := await self._store.read_record("state")) > self._checkpoint:
            with contextlib.suppress(OSError):  # The log holds the state too.
                await self._save_checkpoint(state)

    async def _read_log(self) -> Record:
        """Return the state in the previous member's log, by running it in isolation. A corrupt log counts as empty."""
        if not self._log_directory.exists():
            return Record()
        node_id = self._context.node_id
        flags = ["--force-new-cluster", f"--initial-cluster={node_id}={format_peer_url(node_id)}"]
        flags += ["--heartbeat-interval=10", "--election-timeout=100"]
        with open_socket_directory(self._log_directory.with_name("isolated")) as socket_directory:
            async with (
                run_etcd(node_id, self._log_directory, socket_directory, flags) as etcd,
                contextlib.aclosing(EtcdStore(f"{socket_directory}/{CLIENT_SOCKET_NAME}")) as store,
            ):
                for _ in range(LOG_READ_ATTEMPT_COUNT):  # A count, because a timeout would expire during a pause.
                    await asyncio.sleep(POLL_INTERVAL_S)
                    try:
                        return await store.read_unconfirmed("state") or Record()
                    except StoreUnavailableError as error:
                        if isinstance(error, CorruptStoreError) or etcd.exit_code is not None:
                            break
                if (etcd.exit_code or 0) < 0 or any(message in etcd.output_tail for message in _RESOURCE_ERRORS):
                    raise OSError(f"etcd could not read its log (exit code {etcd.exit_code}): {etcd.output_tail[:500]}")
        self._context.log.emit_event("etcd_log_corrupt", "warning", output=etcd.output_tail[:2000])
        return Record()

    async def _delete_log(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self._log_directory)

    async def _save_checkpoint(self, state: Record) -> None:
        state = max(state, self._checkpoint)
        await asyncio.to_thread(write_record, self._context.disk, CHECKPOINT_NAME, state)
        self._checkpoint = state

    def _set_status(self, status: Stopped | Running) -> None:
        self._status = status
        self._context.metrics["store_has_quorum"] = float(isinstance(status, Running) and status.has_quorum)

    async def _poll_peers(self) -> Statuses:
        statuses = {}

        async def poll_peer(peer_id: str) -> None:
            with contextlib.suppress(CallError):
                response = await self._transport.call_method(peer_id, GET_MEMBER_STATUS, Empty(), STATUS_TIMEOUT_S)
                statuses[peer_id] = response.status

        await asyncio.gather(*map(poll_peer, list_peer_ids(self._context)))
        return statuses

    async def _get_status(self, peer: Peer, request: Empty) -> StatusResponse:
        return StatusResponse(self._status)

    async def _replace_member(self, peer: Peer, request: Empty) -> Empty:
        peer_url = format_peer_url(peer.node_id)
        async with self._membership_lock:
            members = await self._store.list_members()
            if len(members.keys() - {peer_url}) < MEMBER_COUNT - 1:
                raise RetryLaterError(f"removing the member of {peer.node_id} would leave a quorum of one")
            if peer_url in members:
                await self._store.remove_member(members[peer_url])
            await self._store.add_member(peer_url)
        return Empty()
