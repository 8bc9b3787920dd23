"""An etcd member without a supervisor."""

import asyncio
import contextlib
import shutil

import pytest

from cellcascade.core.store.etcd.process import CLIENT_SOCKET_NAME, open_socket_directory, run_etcd
from cellcascade.core.store.etcd.store import EtcdStore
from cellcascade.core.store.interface import StoreUnavailableError


@contextlib.asynccontextmanager
async def run_member(directory, name, *flags):
    if shutil.which("etcd") is None:
        pytest.skip("etcd is not installed")
    with open_socket_directory(directory / name / "sockets") as socket_directory:
        async with (
            run_etcd(name, directory / name / "data", socket_directory, flags) as etcd,
            contextlib.aclosing(EtcdStore(f"{socket_directory}/{CLIENT_SOCKET_NAME}")) as store,
        ):
            yield etcd, store


async def retry_until_available(operation, argument):
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await operation(argument)
            await asyncio.sleep(0.02)
