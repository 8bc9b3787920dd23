"""systemd template units for the daemons. The instance name is the node ID."""

from cellcascade.config.fleet import Fleet, Role

CORE_CPU_COUNT = 16
"""A core site's CPU quota, which `plan` also reports. Only the training of a large hub model uses more than four."""
ARCHIVE_DIRECTORY = "/var/lib/cellcascade-archive"

COMMAND = """\
/opt/cellcascade/bin/cellcascade {role} --id %i --fleet /etc/cellcascade/fleet.toml \\
    --credentials /etc/cellcascade/credentials --data /var/lib/cellcascade $WATERMARK_OPTION"""

UNIT_TEMPLATE = """\
[Unit]
Description=cellcascade {role} %i
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User=cellcascade
ExecStart={command}{archive_option}
Restart=always
RestartSec={restart_delay_s}
# Only the main process receives SIGTERM. It drains, and then stops its children.
KillMode=mixed
# The daemon replaces a child process that the kernel kills for lack of memory.
OOMPolicy=continue
StateDirectory=cellcascade
StateDirectoryMode=0700
# The runtime directory holds the watermark by default, which must outlive a restart.
RuntimeDirectory=cellcascade
RuntimeDirectoryPreserve=yes
# Members of the cellcascade group may connect to a tower's client socket.
UMask=0007
CPUQuota={cpu_percent}%
# An exhausted quota stalls the process until the period ends. The default of 100 ms exceeds the deadlines.
CPUQuotaPeriodSec=10ms
# Hub workers and the event loop of a tower raise their priority above that of background work.
LimitNICE=-10
NoNewPrivileges=yes
PrivateTmp=yes
ProtectHome=yes
ProtectSystem=strict
# Pushed settings, certificates and keys are stored with the credentials.
ReadWritePaths=/etc/cellcascade/credentials/%i
{role_settings}
[Install]
WantedBy=multi-user.target
"""

TOWER_SETTINGS = f"""\
# A reload skips ExecStartPre, which creates the directory of a new watermark drop-in.
ExecReload=+/bin/sh -c \\
    '[ -z "$$WATERMARK_OPTION" ] || install -d -o cellcascade -m 700 "$${{WATERMARK_OPTION#*=}}/%i"'
# A reload starts a new process, which takes over from the running one and becomes the main process.
ExecReload={COMMAND.format(role=Role.TOWER)} --detach
NotifyAccess=all
# A restart leaves no time with two processes, so systemd holds the sockets in between.
FileDescriptorStoreMax=1
# After a failed start they are closed, so that clients get an error instead of a timeout.
ExecStopPost=-/bin/sh -c '[ "$$SERVICE_RESULT" = success ] || systemd-notify FDSTOREREMOVE=1 FDNAME=handover'
# Between units, the weight decides and the niceness does not. CPUQuota still limits the tower to one core.
CPUWeight=10000
# By default, the instances of a template have a slice of their own, in which the weight would have no competitor.
Slice=system.slice
"""

ARCHIVE_SETTINGS = f"""\
# Without an archive, learning waits at release.retained_branches. It is outside the data directory, so that it
# outlives a reset of the node. A witness writes nothing to it.
StateDirectory={ARCHIVE_DIRECTORY.removeprefix("/var/lib/")}
Environment=ARCHIVE_OPTION=--archive={ARCHIVE_DIRECTORY}/%i
"""

GPU_SETTINGS = """\
# CUDA creates its device files through the setuid program nvidia-modprobe, which NoNewPrivileges blocks.
# These commands create them as root. A missing or hanging driver does not prevent the start.
ExecStartPre=-+/usr/bin/timeout --signal=KILL 20 /bin/sh -c \\
    "if command -v nvidia-modprobe; then nvidia-modprobe -u -c 0; nvidia-smi -L; fi"
"""

WATERMARK_TEMPLATE = """\
[Unit]
RequiresMountsFor={directory}

[Service]
Environment=WATERMARK_OPTION=--watermark-directory={directory}
ExecStartPre=+/usr/bin/install -d -o cellcascade -m 700 {directory}/%i
ReadWritePaths=-{directory}/%i
"""


def render_units(fleet: Fleet) -> dict[str, str]:
    """Return the unit files by name. A hub machine gets one core per worker and one for its control process."""
    worker_count = max((machine.worker_count for machine in fleet.machines_by_id.values()), default=1)
    cpu_counts = {Role.TOWER: 1, Role.HUB: worker_count + 1, Role.CORE: CORE_CPU_COUNT}
    return {
        f"cellcascade-{role}@.service": UNIT_TEMPLATE.format(
            role=role,
            command=COMMAND.format(role=role),
            restart_delay_s=0 if role is Role.TOWER else 1,  # systemd extends any other delay by up to 0.25 s.
            cpu_percent=100 * cpu_count,
            archive_option=" $ARCHIVE_OPTION" if role is Role.CORE else "",
            role_settings={Role.CORE: ARCHIVE_SETTINGS, Role.HUB: GPU_SETTINGS, Role.TOWER: TOWER_SETTINGS}[role],
        )
        for role, cpu_count in cpu_counts.items()
    }


def render_drop_ins(fleet: Fleet) -> dict[str, str]:
    """Return, by relative path, a drop-in file for each node that has a `watermark_directory`."""
    return {
        f"cellcascade-{fleet.get_role(node_id)}@{node_id}.service.d/watermark.conf": WATERMARK_TEMPLATE.format(
            directory=directory.rstrip("/")
        )
        for node_id in fleet.node_ids
        if (directory := fleet.get_node(node_id).watermark_directory)
    }
