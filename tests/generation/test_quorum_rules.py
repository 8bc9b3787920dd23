"""An exhaustive search of one write to one hub, with the production rules for which machines count."""

import itertools
from typing import NamedTuple

import pytest

from cellcascade.generation.quorum import has_recovery_quorum, has_write_quorum, is_readable, is_writable
from cellcascade.storage.watermarked_file import Freshness

MAX_FAULT_COUNT = 2
"""With 3, the search also passes, and takes 40 s."""


class Machine(NamedTuple):
    has_write: bool = False
    freshness: Freshness = Freshness.CURRENT
    is_damaged: bool = False
    incarnation: int = 0
    peer_answers: tuple[tuple[bool, Freshness], ...] = ()


class State(NamedTuple):
    machines: tuple[Machine, ...] = (Machine(),) * 3
    first_round: frozenset = frozenset()
    """The index, incarnation and freshness in each answer."""
    second_round: frozenset = frozenset()
    fault_count: int = 0

    def replace_machine(self, index, machine, **changes):
        return self._replace(machines=(*self.machines[:index], machine, *self.machines[index + 1 :]), **changes)


def is_complete(answers):
    return is_writable([freshness for _, _, freshness in answers])


def list_successors(state, can_read):
    for index, machine in enumerate(state.machines):
        if state.fault_count < MAX_FAULT_COUNT:
            restarts = [Machine(machine.has_write, min(machine.freshness, Freshness.UNKNOWN), machine.is_damaged)]
            if not any(other.is_damaged for other in state.machines):  # An empty disk, or an old image.
                restarts += [Machine(False, freshness, True) for freshness in (Freshness.OUTDATED, Freshness.UNKNOWN)]
            for restarted in restarts:
                restarted = restarted._replace(incarnation=machine.incarnation + 1)
                yield state.replace_machine(index, restarted, fault_count=state.fault_count + 1)
        if machine.freshness is not Freshness.CURRENT:
            yield state.replace_machine(index, advance_refill(state, index, can_read))
        written, answer = machine._replace(has_write=True), (index, machine.incarnation, machine.freshness)
        if not is_complete(state.first_round):
            if all(item[0] != index for item in state.first_round):
                yield state.replace_machine(index, written, first_round=state.first_round | {answer})
        elif answer[:2] in {item[:2] for item in state.first_round} - {item[:2] for item in state.second_round}:
            yield state.replace_machine(index, written, second_round=state.second_round | {answer})


def advance_refill(state, index, can_read):
    """Read the next peer, or merge the answers of both."""
    machine = state.machines[index]
    if len(answers := machine.peer_answers) < 2:
        peer = state.machines[(index + 1 + len(answers)) % 3]
        return machine._replace(peer_answers=(*answers, (peer.has_write, peer.freshness)))
    if not can_read([machine.freshness, *(freshness for _, freshness in answers)]):
        return machine._replace(peer_answers=())
    has_write = machine.has_write or any(has_write for has_write, _ in answers)
    return Machine(has_write, Freshness.CURRENT, False, machine.incarnation)


def find_lost_write(can_read, round_count):
    """Return a state in which the write is confirmed, and machines that count in a recovery all lack it."""
    seen, pending = {State()}, [State()]
    while pending:
        state = pending.pop()
        if is_complete((state.first_round, state.second_round)[round_count - 1]):
            for machines in itertools.chain(itertools.combinations(state.machines, 2), [state.machines]):
                if can_read([item.freshness for item in machines]) and not any(item.has_write for item in machines):
                    return state
        successors = set(list_successors(state, can_read)) - seen
        seen |= successors
        pending += successors
    assert len(seen) > 5_000
    return None


def test_no_recovery_misses_a_confirmed_write():
    assert find_lost_write(is_readable, round_count=2) is None


@pytest.mark.parametrize(("can_read", "round_count"), [(is_readable, 1), (is_writable, 2)])
def test_search_finds_the_loss_with_one_round_or_with_rebooted_readers(can_read, round_count):
    assert find_lost_write(can_read, round_count)


@pytest.mark.parametrize("hub_count", range(1, 8))
def test_recovery_quorum_meets_every_quorum(hub_count):
    hub_ids = [str(index) for index in range(hub_count)]
    subsets = [set(ids) for size in range(hub_count + 1) for ids in itertools.combinations(hub_ids, size)]
    write_quorums = [ids for ids in subsets if has_write_quorum(hub_ids, ids)]
    recovery_quorums = [ids for ids in subsets if has_recovery_quorum(hub_ids, ids)]
    assert all(first & second for first in recovery_quorums for second in write_quorums + recovery_quorums)
    assert min(map(len, write_quorums)) + min(map(len, recovery_quorums)) == hub_count + 1
