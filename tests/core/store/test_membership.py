from cellcascade.core.store.etcd.membership import STALL_TIMEOUT_S, Running, StallDetector, Stopped, select_bootstrap
from cellcascade.core.store.interface import Record

STOPPED = {"a": Stopped("a1", Record(7, b"old")), "b": Stopped("b1", Record(9, b"new")), "c": Stopped("c1", Record())}
BOOTSTRAP = select_bootstrap("a1", STOPPED, STOPPED)


def test_all_nodes_select_one_cluster_with_the_most_advanced_state():
    assert {select_bootstrap(nonce, STOPPED, STOPPED) for nonce in ("a1", "b1", "c1")} == {BOOTSTRAP}
    assert BOOTSTRAP.state == Record(1 << 32, b"new")


def test_no_cluster_starts_without_three_logs_in_two_equal_rounds():
    for third in ({}, {"c": Stopped("c1", None)}, {"c": Running(False, None)}):
        statuses = {"a": STOPPED["a"], "b": STOPPED["b"], **third}
        assert select_bootstrap("a1", statuses, statuses) is None
    assert select_bootstrap("a1", STOPPED, STOPPED | {"c": Stopped("c0", Record())}) is None


def test_node_joins_a_started_cluster_only_with_the_nonce_that_formed_it():
    statuses = {"b": Running(True, BOOTSTRAP)}
    assert select_bootstrap("a1", statuses, {}) == BOOTSTRAP
    assert select_bootstrap("a2", statuses, statuses) is None


def test_member_stops_at_once_if_both_peers_have_abandoned_its_cluster():
    assert not StallDetector(BOOTSTRAP).should_stop({"b": STOPPED["b"], "c": STOPPED["c"]}, 0)
    assert StallDetector(BOOTSTRAP).should_stop({"b": Stopped("b2", None), "c": Stopped("c2", None)}, 0)


def test_member_outlasts_a_partition_but_not_a_stall():
    detector = StallDetector(None)
    assert not any(detector.should_stop({"b": Stopped("b2", None)}, now_s) for now_s in (0, 1000))
    assert not detector.should_stop({"b": Running(True, None)}, 1001)
    assert detector.should_stop({"b": Running(True, None)}, 1002 + STALL_TIMEOUT_S)


def test_member_gets_longer_to_catch_up_after_each_stall():
    detector, statuses = StallDetector(None, stall_count=2), {"b": Running(True, None)}
    assert [detector.should_stop(statuses, factor * STALL_TIMEOUT_S) for factor in (0, 4, 5)] == [False, False, True]
