"""Plants each kind of violation in a valid history, and expects exactly that promise in the report."""

import msgspec
import numpy as np
import pytest

from cellcascade.client import FallbackReason, Source
from cellcascade.config.fleet import CoreNode
from cellcascade.generation.manifest import Signed
from cellcascade.lab.history import SOURCE_ERROR, SOURCE_NOT_READY
from tests.lab.checker.synthetic_history import SyntheticHistory, convert_to_ns

CASES = []


def expect_violations(*promises):
    def register_case(edit_history):
        CASES.append(pytest.param(edit_history, set(promises), id=edit_history.__name__))
        return edit_history

    return register_case


def list_violated(report):
    return {promise for promise, count in report.violations.items() if count}


@expect_violations()
def answer_exactly_at_the_deadlines(history):
    history.edit_row(Source.LOCAL, latency_ms=20)
    history.edit_row(Source.ESCALATED, latency_ms=60)


@expect_violations("deadline")
def delay_local_decision(history):
    history.edit_row(Source.LOCAL, latency_ms=20.1)


@expect_violations("deadline")
def delay_escalated_decision(history):
    history.edit_row(Source.ESCALATED, latency_ms=60.1)


@expect_violations("deadline")
def delay_fallback(history):
    history.edit_row(Source.ESCALATED, latency_ms=60.1, source=Source.LOCAL_FALLBACK, reason=FallbackReason.TIMEOUT)


@expect_violations("deadline")
def omit_fallback_reason(history):
    history.edit_row(Source.ESCALATED, source=Source.LOCAL_FALLBACK)


@expect_violations("deadline")
def omit_fallback_mark(history):
    history.edit_row(Source.ESCALATED, latency_ms=1, source=Source.LOCAL)


@expect_violations("deadline")
def drop_decision(history):
    history.decisions = np.delete(history.decisions, history.find_row(Source.LOCAL))


@expect_violations("deadline")
def return_error(history):
    history.edit_row(Source.LOCAL, source=SOURCE_ERROR)


@expect_violations("deadline")
def return_not_ready_while_active(history):
    history.edit_row(Source.LOCAL, source=SOURCE_NOT_READY)


@expect_violations()
def return_not_ready_after_restart(history):
    return_not_ready_while_active(history)
    history.add_event(4.501, "tower", "node_started")


@expect_violations()
def drop_decision_while_tower_is_killed(history):
    drop_decision(history)
    history.add_fault("kill", "tower", 4, 5)


@expect_violations("deadline")
def drop_decision_during_faults_elsewhere(history):
    drop_decision(history)
    history.add_fault("kill", "m0", 4, 5)
    history.add_fault("partition", "tower", 4, 5)
    history.add_fault("kill", "tower", 3, 4)


@expect_violations("deadline")
def duplicate_decision_while_tower_is_paused(history):
    history.decisions = np.append(history.decisions, history.decisions[history.find_row(Source.LOCAL)])
    history.add_fault("pause", "tower", 4, 5)


def pause_tower(history, backlog_s):
    """Pause from 3 to 4 s, and answer no request until `backlog_s` later."""
    history.add_fault("pause", "tower", 3, 4)
    received_ns = history.decisions["received_ns"]
    is_delayed = (received_ns > convert_to_ns(3)) & (received_ns < convert_to_ns(4 + backlog_s))
    received_ns[is_delayed] = convert_to_ns(4 + backlog_s)
    history.probabilities[is_delayed] = history.local_probabilities[is_delayed]
    history.decisions["action"] = history.probabilities.argmax(axis=1)
    history.decisions["source"][is_delayed] = Source.LOCAL_FALLBACK
    history.decisions["reason"][is_delayed] = FallbackReason.LOCAL_DEADLINE


@expect_violations("deadline")
def keep_local_label_during_pause(history):
    delay_local_decision(history)
    history.add_fault("pause", "tower", 4, 5)


@expect_violations()
def answer_backlog_after_pause(history):
    pause_tower(history, backlog_s=0.1)


@expect_violations("deadline")
def answer_backlog_too_slowly(history):
    pause_tower(history, backlog_s=0.15)


@expect_violations("deadline")
def delay_decision_after_backlog(history):
    pause_tower(history, backlog_s=0.1)
    history.decisions["received_ns"][411] += 60_000_000


@expect_violations("generation_match")
def tag_decision_with_next_generation(history):
    history.decisions["generation"][np.flatnonzero(history.decisions["generation"] == 2)[-4:]] = 3


@expect_violations("generation_match")
def change_hub_answer(history):
    history.probabilities[history.find_row(Source.ESCALATED), :2] += (0.001, -0.001)


@expect_violations("generation_match")
def change_action(history):
    history.edit_row(Source.LOCAL, action=history.probabilities[history.find_row(Source.LOCAL)].argmin())


@expect_violations("generation_match")
def tag_decision_with_unknown_generation(history):
    history.decisions["generation"][-1] = 99


@expect_violations("delta_durability")
def store_both_copies_on_one_machine(history):
    history.find_events("delta_stored", node="m1")[0]["node"] = "m0"


@expect_violations("delta_durability")
def store_second_copy_after_acknowledgement(history):
    history.find_events("delta_stored", node="m1")[0]["time_s"] += 0.101


@expect_violations("delta_durability")
def log_copy_that_is_not_on_disk(history):
    history.find_events("delta_stored")[0]["state"] = "missing"


@expect_violations()
def wipe_copy_before_observation(history):
    log_copy_that_is_not_on_disk(history)
    history.add_fault("wipe", "m0", 1.105, 1.5)


@expect_violations("staleness")
def admit_staleness_four(history):
    history.find_events("delta_acknowledged", base_generation=5)[0]["base_generation"] = 1


@expect_violations()
def admit_staleness_three_and_refuse_four(history):
    history.find_events("delta_acknowledged", base_generation=5)[0]["base_generation"] = 2
    history.add_event(9, "tower", "delta_refused", delta_id="old", base_generation=1, reason="stale")


@expect_violations("staleness")
def refuse_staleness_three(history):
    history.add_event(9, "tower", "delta_refused", delta_id="old", base_generation=2, reason="stale")


@expect_violations("staleness")
def refuse_without_reason(history):
    history.add_event(9, "tower", "delta_refused", delta_id="old", base_generation=1)


@expect_violations("staleness")
def fold_refused_delta(history):
    history.find_events("delta_acknowledged")[0].update(event="delta_refused", reason="invalid")


@expect_violations("monotonic_generation")
def activate_older_generation_after_restart(history):
    history.events.append({**history.find_events("generation_activated", generation=2)[0], "time_s": 7})


@expect_violations("monotonic_generation", "generation_match")
def answer_with_older_generation(history):
    history.decisions["generation"][np.flatnonzero(history.decisions["source"] == Source.ESCALATED)[-1]] = 2


@expect_violations("content_hash")
def load_other_content_on_hub(history):
    history.find_events("generation_loaded")[4]["content_hash"] = "0" * 64


@expect_violations("content_hash")
def activate_damaged_file(history):
    history.find_events("generation_activated")[2]["state"] = "different"


@expect_violations("content_hash")
def commit_one_number_twice(history):
    fork = msgspec.structs.replace(history.manifests[6], feature_count=33)
    history.files["manifests/6.fork"] = msgspec.msgpack.encode(Signed(msgspec.msgpack.encode(fork), b""))


@expect_violations("convergence")
def skip_last_generation(history):
    history.events.remove(history.find_events("generation_loaded", generation=6)[0])


@expect_violations("convergence")
def load_last_generation_late(history):
    history.find_events("generation_loaded", generation=6)[0]["time_s"] = 30


@expect_violations()
def load_last_generation_soon_after_link_recovery(history):
    load_last_generation_late(history)
    history.add_fault("partition", "m0", 9, 21)


@expect_violations("convergence")
def load_last_generation_late_on_degraded_link(history):
    load_last_generation_late(history)
    history.add_fault("degrade", "m0", 9, 21)


@expect_violations("convergence")
def load_last_generation_late_without_witness(history):
    cores = CoreNode(id="b", host="localhost", port=6510), CoreNode(id="w", host="localhost", port=6520, witness=True)
    history.fleet = msgspec.structs.replace(history.fleet, cores=history.fleet.cores + cores)
    for core in cores:
        history.add_event(-5, core.id, "node_started")
    load_last_generation_late(history)
    history.add_fault("kill", "w", 9, 21)


@expect_violations("convergence")
def load_last_generation_long_after_link_recovery(history):
    load_last_generation_late(history)
    history.add_fault("partition", "m0", 9, 19)


@expect_violations("link_budget")
def exceed_budget_across_aligned_windows(history):
    history.traffic["tower.tower"] = [(5.5, 1_250_000, 0), (15.49, 0, 1_250_001)]


@expect_violations()
def use_full_budget_in_consecutive_windows(history):
    history.traffic["tower.tower"] = [(5.5, 2_500_000, 0), (15.5, 0, 2_500_000)]


@expect_violations("link_budget")
def exceed_access_budget(history):
    history.traffic["access.hub"] = [(1, 0, 4_000_000_000)]


@expect_violations("link_budget")
def send_outside_the_tree(history):
    history.traffic["core.core.tower"] = [(1, 1, 0)]


@expect_violations("link_budget")
def escalate_without_link_traffic(history):
    history.traffic.clear()


@expect_violations("deadline")
def drop_decision_during_pause(history):
    drop_decision(history)
    history.add_fault("pause", "tower", 4, 5)


@expect_violations("convergence")
def never_serve_after_restart(history):
    history.add_event(20, "m0", "node_started")


@expect_violations("staleness")
def ignore_head_of_peers(history):
    admit_staleness_four(history)
    for event in history.find_events("head_learned", generation=5):
        event["time_s"] += 1 if event["node"] == "m0" else -1


@expect_violations("staleness")
def refuse_as_rolled_back_without_rollback(history):
    history.add_event(9, "tower", "delta_refused", delta_id="old", base_generation=4, reason="rolled_back")


@pytest.mark.parametrize(("edit_history", "expected"), CASES)
def test_edited_history(edit_history, expected, tmp_path):
    history = SyntheticHistory()
    edit_history(history)
    report = history.check(tmp_path)
    assert list_violated(report) == expected, report.violation_examples
    assert report.has_passed == (not expected)


def select_newest(number, deltas):
    return deltas[-1:]


def select_one_twice(number, deltas):
    return deltas[-2:] if number == 4 else deltas[-1:]


def select_one_never(number, deltas):
    return [] if number == 4 else deltas[-1:]


@pytest.mark.parametrize("select_folded", [select_one_twice, select_one_never])
@pytest.mark.parametrize("select_listed", [None, select_newest], ids=["accurate_receipt", "false_receipt"])
def test_wrong_fold_violates_exactly_once(select_folded, select_listed, tmp_path):
    assert list_violated(SyntheticHistory(select_folded, select_listed).check(tmp_path)) == {"exactly_once"}
