"""Real processes of one tower that has a stored generation. Its hub does not run."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import msgspec
import psutil
import pytest

from cellcascade.admin.deployment import create_deployment
from cellcascade.client import NotReadyError, TowerClient
from cellcascade.config.fleet import CoreNode, Fleet, Hub, HubMachine, Tower
from cellcascade.generation.model_store import save_model
from cellcascade.generation.signing import compute_manifest_hash, sign_record
from cellcascade.link.identity.credentials import load_credentials
from cellcascade.storage.blob_store import BlobStore
from cellcascade.storage.file_disk import FileDisk
from tests.cascade import create_manifest, create_pair, draw_features
from tests.local_fleet import format_host
from tests.tower.handover.support import build_command
from tests.waiting import block_until


class TowerProcesses(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.directory, self.socket_path = directory, directory / "run/tower.sock"
        self.http_address = host, port = format_host(101), 18000
        machines = tuple(HubMachine(id=name, host=host, port=18100 + 10 * index) for index, name in enumerate("abc"))
        towers = (Tower(id="tower", hub="hub", http_host=host, http_port=port),)
        cores, hubs = (CoreNode(id="core", host=host),), (Hub("hub", machines),)
        create_deployment(directory / "etc", Fleet(format_version=1, cores=cores, hubs=hubs, towers=towers))
        self.callback(self._kill_detached_processes)
        self._parent_hash = None
        self.store_generation(1)

    def store_generation(self, number):
        pair, keyring = (
            create_pair(number, threshold=0),
            load_credentials(self.directory / "etc/credentials/core").keyring,
        )
        save_model(BlobStore(FileDisk(self.directory / "data/tower")), pair.tower)
        manifest = msgspec.structs.replace(create_manifest(number, pair), parent_hash=self._parent_hash)
        signed = sign_record(manifest, keyring)
        self._parent_hash = compute_manifest_hash(signed)
        FileDisk(self.directory / "run/tower").write_file("activation", msgspec.msgpack.encode(signed))

    def start_process(self, *options, patch="", **popen_arguments):
        command = [*build_command(patch), "tower", "--id=tower", "--fleet=etc/fleet.toml", "--data=data"]
        command += ["--credentials=etc/credentials", "--run-directory=run", *options]
        with (self.directory / "log").open("a") as log:
            process = subprocess.Popen(command, cwd=self.directory, stderr=log, process_group=0, **popen_arguments)
        self.enter_context(process)
        self.callback(self._kill_group, process.pid)
        return process

    def start_serving(self, *options, **arguments):
        """Return once the process has the disk."""
        count = len(self.read_events("generation_activated"))
        process = self.start_process(*options, **arguments)
        block_until(lambda: len(self.read_events("generation_activated")) > count and self.request_generation())
        return process

    def request_generation(self):
        with contextlib.suppress(OSError, NotReadyError), self.connect_client() as client:
            return client.request_decision(0, draw_features(1)[0]).generation

    def connect_client(self):
        return TowerClient(self.socket_path, timeout_s=60)

    def connect_socket(self, is_http=False):
        connection = self.enter_context(socket.socket(socket.AF_INET if is_http else socket.AF_UNIX))
        connection.settimeout(60)
        connection.connect(self.http_address if is_http else str(self.socket_path))
        return connection

    def read_log(self):
        return (self.directory / "log").read_text() if (self.directory / "log").exists() else ""

    def read_events(self, name):
        return [json.loads(line) for line in self.read_log().split("\n")[:-1] if f'"event":"{name}"' in line]

    def wait_until_stopped(self, process):
        assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])

    def _kill_detached_processes(self):
        for event in self.read_events("handover_started"):
            with contextlib.suppress(psutil.Error):  # The ID of a process that has ended may have been reused.
                if psutil.Process(event["successor_pid"]).cwd() == str(self.directory.resolve()):
                    self._kill_group(event["successor_pid"])

    def _kill_group(self, group_id):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group_id, signal.SIGKILL)


@pytest.fixture
def tower():
    # The path of tmp_path can exceed the limit of a Unix socket.
    with tempfile.TemporaryDirectory() as directory, TowerProcesses(Path(directory)) as tower:
        yield tower
