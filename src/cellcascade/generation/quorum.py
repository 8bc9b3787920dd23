"""What hub machines store for the core, and which of them form a quorum (journal/hub-quorum.md). No I/O."""

from collections.abc import Collection, Container, Iterable, Mapping
from typing import Annotated

import msgspec

from cellcascade.config.fleet import Fleet, Role
from cellcascade.generation.commands import has_newer_command
from cellcascade.generation.manifest import HubSets, Release, Signed
from cellcascade.link.rpc import Empty, Method
from cellcascade.storage.watermarked_file import Freshness

MAX_HOLD_S = 5.0


class Promise(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Identifies one recovery. A machine that has stored it refuses the writes of all lower ones."""

    ballot: int = 0
    token: int = 0
    """Random, because two cores can choose the same `ballot`."""
    replaced_epoch: int = 0
    """The newest epoch that the recovery has read, unless its own core runs that. A core that still runs it stops."""


class Records(msgspec.Struct, frozen=True):
    """Each field only grows under `merge_records`, so messages may be repeated and reordered."""

    promise: Promise = Promise()
    epoch: int = 0
    """The first number of the newest block of generation numbers that a recovery has claimed."""
    releases: tuple[Signed, ...] = ()
    """The newest release, followed by the older ones that have a command which each newer one lacks."""


class StoreRequest(msgspec.Struct, frozen=True):
    records: Records = Records()
    """The default changes nothing, so the call only reads."""
    refilled_incarnation: int = 0
    """If it is the machine's, `records` includes everything that the machine may have lost."""
    hold_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_HOLD_S)] = 0.0
    """How long the machine delays its answer while `Answer.has_content` is false for the next two fields."""
    sequence: int = 0
    generations: tuple[int, ...] = ()


class Answer(msgspec.Struct, frozen=True):
    records: Records
    """The durable records after the request. Their `releases` also include the one that the machine serves."""
    incarnation: int
    """Random for each process."""
    freshness: Freshness
    """OUTDATED: the machine is new, or has lost records. UNKNOWN: it has rebooted, perhaps from an old image."""
    saved_sequence: int = 0
    """That of the newest release whose manifests are durable."""
    generations: tuple[int, ...] = ()
    """The complete generations on the machine's disk."""
    revocations_version: int = 0
    tower_number: int = 0
    """A number that the core must exceed, because a tower has a generation that the machine's release lacks."""
    served_generation: int = 0
    """The released generation of the release that the machine serves. A newer one in `records` may lack manifests."""
    download_bytes: tuple[int, int] = (0, 0)
    """The received bytes and the size of the model that the machine is downloading."""

    def has_content(self, request: StoreRequest) -> bool:
        return self.saved_sequence >= request.sequence and set(self.generations).issuperset(request.generations)


Answers = Mapping[str, Answer]
"""By machine ID."""

STORE_RECORDS = Method("quorum.store.v1", StoreRequest, Answer, (Role.CORE, Role.HUB))
"""A machine merges the records unless it has a higher promise. Its peers may only read."""
REQUEST_REFILL = Method("quorum.refill.v1", Empty, Empty, (Role.HUB,))
"""Asks a site to call the machine, which is not CURRENT or has a `tower_number`."""


def decode_release(signed: Signed) -> Release:
    """Decode `signed` without verifying it. The core verifies a release before it acts on one."""
    return msgspec.msgpack.decode(signed.body, type=Release)


def merge_records(*items: Records) -> Records:
    """Of equal releases, keep the last, whose signature may have been renewed."""
    unique = {signed.body: signed for item in items for signed in item.releases}
    candidates = [(decode_release(signed), signed) for _, signed in sorted(unique.items())]
    kept: list[tuple[Release, Signed]] = []
    for release, signed in sorted(candidates, key=lambda candidate: -candidate[0].sequence):
        if all(has_newer_command(release, newer) for newer, _ in kept):
            kept.append((release, signed))
    releases = tuple(signed for _, signed in kept)
    return Records(max(item.promise for item in items), max(item.epoch for item in items), releases)


def is_writable(machines: Collection[Freshness]) -> bool:
    """Return whether a write counts for a hub of which these `machines` have stored it."""
    return sum(freshness >= Freshness.UNKNOWN for freshness in machines) >= 2


def is_readable(machines: Collection[Freshness]) -> bool:
    """Return whether these `machines` of a hub together hold every write that counted for it.

    A hub loses at most one disk at a time, so three rebooted machines do.
    """
    return sum(freshness is Freshness.CURRENT for freshness in machines) >= 2 or (
        len(machines) == 3 and is_writable(machines)
    )


class Coverage:
    """The hubs that count in a set of answers."""

    def __init__(self, fleet: Fleet, answers: Answers) -> None:
        hubs = {
            hub.id: [answers[node.id].freshness for node in hub.machines if node.id in answers] for hub in fleet.hubs
        }
        self.connected_ids = {hub_id for hub_id, machines in hubs.items() if len(machines) >= 2}
        self.writable_ids = {hub_id for hub_id, machines in hubs.items() if is_writable(machines)}
        self.readable_ids = {hub_id for hub_id, machines in hubs.items() if is_readable(machines)}
        self.complete_ids = {hub_id for hub_id, machines in hubs.items() if len(machines) == 3}
        """All their machines have answered. Those that are empty count only if no other hub can know more."""
        self._listed_ids = hubs.keys()

    def can_write(self, hub_sets: HubSets) -> bool:
        """An emptied hub may have lost another core's promise, so it counts only if every listed member has answered.

        A member that the fleet file no longer lists cannot answer.
        """
        known_ids = self.writable_ids | self.complete_ids
        return all(
            has_write_quorum(ids, known_ids if known_ids.issuperset(self._listed_ids & ids) else self.writable_ids)
            for ids in hub_sets
        )

    def can_recover(self, hub_sets: HubSets, listed_ids: Collection[str] = ()) -> bool:
        """Only a readable quorum proves that a set is the newest. Without one, any of `listed_ids` may know more."""
        known_ids = self.readable_ids | self.complete_ids
        return all(has_recovery_quorum(ids, self.readable_ids) or known_ids >= {*ids, *listed_ids} for ids in hub_sets)


def has_write_quorum(hub_ids: Collection[str], present_ids: Container[str]) -> bool:
    return 2 * sum(hub_id in present_ids for hub_id in hub_ids) >= len(hub_ids)


def has_recovery_quorum(hub_ids: Collection[str], present_ids: Container[str]) -> bool:
    """A recovery quorum of `hub_ids` shares a hub with each write quorum and each other recovery quorum."""
    return 2 * sum(hub_id in present_ids for hub_id in hub_ids) > len(hub_ids)


def list_members(hub_sets: Iterable[Iterable[str]]) -> list[str]:
    return sorted({hub_id for hub_ids in hub_sets for hub_id in hub_ids})


def get_hub_sets(release: Release, fleet: Fleet) -> HubSets:
    """A new fleet and the releases of 0.4.3 name no set."""
    return release.hub_sets or (tuple(sorted(fleet.hubs_by_id)),)
