import pytest

from cellcascade.core.store.checkpoint import EPOCH_ORIGIN_UNIX_S, Checkpoint
from cellcascade.core.store.etcd.membership import (
    Running,
    StallDetector,
    Stopped,
    find_started_bootstrap,
    propose_bootstrap,
)
from cellcascade.core.store.interface import Record
from cellcascade.storage.watermarked_file import Freshness

OUTDATED, UNKNOWN, CURRENT = Freshness
PEER_TIMEOUT_S, STALL_TIMEOUT_S = 2, 10


def build_stopped(nonce, version=0, freshness=CURRENT, promised_epoch=0):
    return Stopped(nonce, Checkpoint(Record(version, b"%d" % version, freshness), promised_epoch, ()))


def select_bootstrap(statuses):
    proposals = [propose_bootstrap(node_id, statuses, EPOCH_ORIGIN_UNIX_S + 500) for node_id in statuses]
    assert sum(map(bool, proposals)) <= 1
    return next(filter(None, proposals), None)


STOPPED = {"a": build_stopped("a1", 7), "b": build_stopped("b1", 9), "c": build_stopped("c1", 0, OUTDATED)}
BOOTSTRAP = select_bootstrap(STOPPED)


def test_cluster_starts_from_the_most_advanced_state_above_every_promised_epoch():
    assert BOOTSTRAP.state == Record(500 << 32, b"9")
    assert select_bootstrap(STOPPED | {"a": build_stopped("a1", promised_epoch=600)}).state.epoch == 601


@pytest.mark.parametrize(
    ("freshnesses", "expected"),
    [
        ((CURRENT, CURRENT), CURRENT),
        ((CURRENT, UNKNOWN), UNKNOWN),
        ((CURRENT, OUTDATED), None),
        ((CURRENT,), None),
        ((UNKNOWN, UNKNOWN, OUTDATED), UNKNOWN),
        ((CURRENT, OUTDATED, OUTDATED), OUTDATED),
    ],
)
def test_state_is_current_only_with_two_current_checkpoints(freshnesses, expected):
    statuses = {"c": Running(False, None)} | {
        key: build_stopped(key, 1, item) for key, item in zip("abc", freshnesses, strict=False)
    }
    bootstrap = select_bootstrap(statuses)
    assert (bootstrap and bootstrap.state.freshness) == expected
    assert not bootstrap or bootstrap.state.epoch == 500


def test_node_joins_a_started_cluster_only_with_the_nonce_that_formed_it():
    statuses = {"b": Running(True, BOOTSTRAP)}
    assert find_started_bootstrap("a1", statuses) == BOOTSTRAP
    assert find_started_bootstrap("a2", statuses) is None


def test_member_stops_for_a_restarted_peer_that_has_its_disk():
    detector, statuses = StallDetector(None, PEER_TIMEOUT_S), {"b": build_stopped("b2")}
    assert [detector.should_stop(statuses, now_s) for now_s in (0, 1, 3)] == [False, False, True]


def test_member_stops_at_once_if_both_peers_have_abandoned_its_cluster():
    assert not StallDetector(BOOTSTRAP, PEER_TIMEOUT_S).should_stop({"b": STOPPED["b"], "c": STOPPED["c"]}, 0)
    assert StallDetector(BOOTSTRAP, PEER_TIMEOUT_S).should_stop({"b": Stopped("b2", None), "c": Stopped("c2", None)}, 0)


def test_member_outlasts_a_partition_but_not_a_stall():
    detector = StallDetector(None, PEER_TIMEOUT_S)
    assert not any(detector.should_stop({"b": Stopped("b2", None)}, now_s) for now_s in (0, 1000))
    assert not detector.should_stop({"b": Running(True, None)}, 1001)
    assert detector.should_stop({"b": Running(True, None)}, 1002 + STALL_TIMEOUT_S)


def test_member_gets_longer_to_catch_up_after_each_stall():
    detector, statuses = StallDetector(None, PEER_TIMEOUT_S, stall_count=2), {"b": Running(True, None)}
    assert [detector.should_stop(statuses, factor * STALL_TIMEOUT_S) for factor in (0, 4, 5)] == [False, False, True]
