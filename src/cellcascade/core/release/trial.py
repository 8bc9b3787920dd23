"""Evaluates one stage of a generation's trial from the nodes' reports. This module does no I/O.

Each node passes or fails by itself and has one vote, so a node with extreme counters cannot outweigh the others.
Only the misses that hub machines cause are also weighted by traffic.
"""

import dataclasses
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

import msgspec

from cellcascade.config.fleet import Fleet
from cellcascade.core.fleet_status import DISCONNECT_INTERVAL_COUNT
from cellcascade.core.policy.state import Trial
from cellcascade.core.release import checks
from cellcascade.core.release.baseline import Baseline
from cellcascade.core.release.checks import MIN_SAMPLE_SIZE, TowerCheck
from cellcascade.core.release.controls import ControlInterval, Reports
from cellcascade.core.release.disturbances import (
    Load,
    UndisturbedIntervals,
    UsualRates,
    compute_work_ratios,
    is_outage,
    is_surge,
    measure_hub_miss_share,
    measure_load,
)
from cellcascade.core.release.groups import divide_towers
from cellcascade.core.release.selection import MAX_EXTRA_CANARY_COUNT, count_canaries
from cellcascade.core.store.snapshot import Snapshot
from cellcascade.generation.manifest import Release
from cellcascade.model.spec import DecisionType
from cellcascade.model.training.action_costs import MAX_COST_INCREASE, find_confirmed_regression
from cellcascade.telemetry.messages import ERROR_COUNTERS, REQUEST_COUNTERS
from cellcascade.telemetry.node_reports import NodeReports

MAX_GROUP_SIZE = 100
"""A larger group of trial or control towers is sampled, which bounds the time of one evaluation."""
LABEL_SAMPLE_SIZE = 9
"""The towers that vote for one value of a label, or for one earlier wave."""
MAX_ERROR_INCREASE = 0.01
MAX_ERROR_TOWER_SHARE = 0.2
"""Below a majority, because only some towers may receive the requests that a generation cannot serve."""
MAX_OUTAGE_INCREASE = 0.8
"""Errors of any kind reject an import if nearly all requests, or all escalations, start to fail with it."""
MAX_MISS_INCREASE = 0.05
MAX_LATE_INCREASE = 0.2
MAX_SHED_INCREASE = 0.01
"""A model that is slightly too slow for a tower makes no row late, because the tower sheds the excess."""
MAX_RELATIVE_LOSS_INCREASE = 0.2
CANARY_COST_DEVIATION = 0.05
"""Two equally good models differ by about this share of the cost on one tower, so a few canaries misjudge the fleet."""
GROUP_COST_DEVIATION = 0.1
"""Any of up to 64 groups can reject an import, so each needs a wider margin than a stage (journal/rollouts.md)."""
MIN_BUSY_WORKER_PERCENT = 50
"""A worker with this utilization confirms one tower's report that its rows wait in the hub."""
STALL_TIMEOUT_SHARE = 0.05
"""Of `canary_timeout_s`. A tower that has not begun to install the generation by then is not expected to."""

_OVERLOADED = "client_errors_total:overloaded"
_OVERFLOW = "overflow_rows_total"
"""Rows that only the standby hub has answered count as misses of the home hub, or they would hide a slow model."""
_HUB_ANSWERS = ("escalated_total", *checks.HUB_FALLBACKS)
_UNANSWERED = checks.SharedWorkerCheck(
    "share of unanswered escalations", MAX_OUTAGE_INCREASE, (*checks.HUB_FALLBACKS, _OVERFLOW), _HUB_ANSWERS
)
_ESCALATIONS = ("escalated_total", *checks.ESCALATION_FALLBACKS)
_MISSED = "share of missed escalations"
_HUB_ERRORS = checks.DeadlineCheck(_MISSED, MAX_MISS_INCREASE, ("fallbacks_total:hub_error",), _ESCALATIONS)
_ALL_MISSES = checks.DeadlineCheck(_MISSED, MAX_MISS_INCREASE, (*checks.ESCALATION_FALLBACKS, _OVERFLOW), _ESCALATIONS)
_QUEUE_MISSES = checks.SharedWorkerCheck(
    f"{_MISSED} (hub_queue)", MAX_MISS_INCREASE, ("escalation_misses_total:hub_queue", _OVERFLOW), _ESCALATIONS
)
_SHED_ROWS = checks.DeadlineCheck(
    "share of shed rows", MAX_SHED_INCREASE, ("shed_rows_total",), REQUEST_COUNTERS, MAX_ERROR_TOWER_SHARE
)
_LATE_DECISIONS = checks.DeadlineCheck(
    "share of late decisions", MAX_LATE_INCREASE, ("fallbacks_total:local_deadline", _OVERLOADED), REQUEST_COUNTERS
)

Regressions = Mapping[TowerCheck, Mapping[str, tuple[float, float]]]
"""By check and tower ID, the actual and the expected value."""


class Evidence(NamedTuple):
    result: Literal["pending", "split", "passed", "failed"]
    """`split`: the nodes that take part cannot form a majority any more."""
    description: str
    node_count: int = 0
    passed_count: int = 0
    failed_count: int = 0
    decision_count: int = 0
    has_traffic: bool = False
    """Whether a tower of the trial is receiving requests, so that more evidence can be expected."""
    is_transferring: bool = False
    """Whether a node of the trial is still receiving the generation."""
    is_rollout_stuck: bool = False
    """Whether the trial has had towers, and none is connected and runs the generation."""
    can_add_tower: bool = False
    lost_count: int = 0
    """The members that may have crashed: they do not report, although their hub does."""
    unreachable_count: int = 0
    """The members whose hub does not report, so that nothing is known about them."""
    wave_index: int | None = -1
    """The wave of a rollout that the result is about, if that is known."""


class TrialHistory(msgspec.Struct):
    """What a trial needs, and later reports do not contain. Entries are only added."""

    trial: Trial
    member_ids: set[str] = set()
    """The towers that have taken part. One that disconnects may have crashed on the generation."""
    avalanche_ids: set[str] = set()
    """The members whose low-confidence share has risen, which explains missed escalations."""
    degraded_hub_member_ids: set[str] = set()
    """The members whose hub has lost a machine, which also explains some."""
    format_version: Literal[1] = 1
    passed_description: str | None = None
    """The evidence on which the `canary` stage has passed. Only a failure can then change its result."""
    group_member_ids: set[str] = set()
    """The towers that have voted for a group."""
    usual_rates: UsualRates = {}

    def count_entries(self) -> int:
        id_sets = self.member_ids, self.avalanche_ids, self.degraded_hub_member_ids, self.group_member_ids
        return sum(map(len, id_sets)) + len(self.usual_rates) + (self.passed_description is not None)


class TrialEvaluator:
    def __init__(self, history: TrialHistory, snapshot: Snapshot, fleet: Fleet, baseline: int | None) -> None:
        """The trial's generation is compared with the generation `baseline`."""
        self.history = history
        self.trial = trial = history.trial
        self.manifest = snapshot.manifests[trial.generation]
        self.tower_count = len(fleet.towers)
        self.baseline = Baseline(snapshot, trial, baseline)
        has_groups = not self.baseline.is_learned_step  # Otherwise false labels in one region would stop all learning.
        release = snapshot.state.release
        self._ranks, self._groups, self._earlier_waves = divide_towers(fleet, release, trial.generation, has_groups)
        self._has_new_hub_model = not self.baseline.is_learned_step and not (
            self.baseline.manifest and self.baseline.manifest.hub.spec == self.manifest.hub.spec
        )
        self._has_new_tower_model = not (
            self.baseline.manifest and self.baseline.manifest.tower.spec == self.manifest.tower.spec
        )
        self._undisturbed = UndisturbedIntervals()
        self._min_decision_count = min(MIN_SAMPLE_SIZE, fleet.release.canary_min_decisions)
        self._tower_deviation = CANARY_COST_DEVIATION if trial.stage == "canary" else 0.0
        self._interval = ControlInterval({}, {}, ())
        self.watched_ids: set[str] = set()
        """The towers whose reports decide the trial, and the first idle ones to which the generation is assigned."""
        self.traffic_start_s = math.inf
        """Since when a tower of the trial has had traffic."""

    def evaluate_reports(
        self, fleet: Fleet, release: Release, reports: Reports, now_s: float, age_s: float
    ) -> Evidence:
        """`reports` are those of the connected nodes, and `age_s` is the time on the trial's clock."""
        machine_ids = release.staged_machine_ids or fleet.machines_by_id
        machines = {machine_id: reports[machine_id] for machine_id in machine_ids if machine_id in reports}
        hub_evidence = self._evaluate_machines(fleet, machines, reports)
        if self.trial.stage == "hubs" or hub_evidence.result == "failed":
            return hub_evidence
        towers, controls, groups = self._select_towers(release, reports)
        history = self.history
        history.member_ids.update(towers)
        history.group_member_ids.update(*groups.values())
        low_confidence = checks.LowConfidenceCheck(
            "low-confidence share",
            fleet.release.canary_max_increase,
            calibrated_share=fleet.learning.escalation_share,
            has_predecessor=self.baseline.manifest is not None,
        )
        active = self._select_active(towers)
        sampled = self._select_active({key: reports[key] for key in itertools.chain(towers, *groups.values())})
        rollout, member_ids = release.get_rollout(self.trial.generation), self.watched_ids - controls.keys()
        passed_ids = member_ids if rollout and rollout.has_passed else member_ids & self._earlier_waves.keys()
        is_outdated = passed_ids and not all(map(self._interval.covers_majority, (controls, sampled)))
        if 2 * len(active) <= len(towers) or is_outdated or not self._interval.control_starts:
            oldest_s = now_s - DISCONNECT_INTERVAL_COUNT * fleet.telemetry.report_interval_s
            # The report of a tower that was not watched may be much older than the activation.
            starts = {key: tower for key, tower in controls.items() if tower.received_s > oldest_s}
            members = {key: reports[key] for key in member_ids if key in reports}
            self._interval = ControlInterval(starts, members, passed_ids)
        compared = {key: self.baseline.select_reports(tower) for key, tower in sampled.items()}
        if self._has_new_hub_model:
            oldest_s = now_s - 2 * fleet.telemetry.report_interval_s
            live_ids = {machine_id for machine_id, machine in machines.items() if machine.received_s > oldest_s}
            history.avalanche_ids.update(key for key, tower in compared.items() if low_confidence.has_risen(tower))
            history.degraded_hub_member_ids.update(
                key for key in compared if any(item.id not in live_ids for item in fleet.get_hub(key).machines)
            )
        self._record_disturbances(fleet, compared, controls, machines)
        all_regressions: dict[TowerCheck, dict[str, tuple[float, float]]] = defaultdict(dict)
        exempt_ids = self._list_escalation_checks(machines)
        for check in (*self._list_request_checks(), low_confidence, *exempt_ids):
            control, tower_ids = self._interval.measure_controls(check, reports), set(compared)
            if isinstance(check, checks.LossCheck):  # Long after the activation, only controls can rule out drift.
                tower_ids -= passed_ids.difference(self._interval.select_activated_ids(sampled) if control else ())
                all_regressions[check] = self._interval.find_passed_regressions(
                    check, reports, fleet.release.trial_duration_s
                )
            for key in tower_ids.difference(exempt_ids.get(check, ())):
                if regression := check.find_regression(
                    self._undisturbed.select_reports(check, key, compared[key]), control
                ):
                    all_regressions[check][key] = regression
        regressions, failed_ids, passed = self._collect_votes(active, compared, all_regressions)
        lost_count = self._count_lost_members(fleet, history.member_ids, reports)
        stuck_count = _count_stuck_towers(fleet, [towers[key] for key in towers.keys() - active.keys()], age_s)
        self.traffic_start_s = min(self.traffic_start_s, now_s) if towers else math.inf
        is_alone = len(towers) == 1 and not self._earlier_waves.keys().isdisjoint(sampled.keys() - towers.keys())
        failure, is_failure_open = None if is_alone else _find_failed_vote(regressions, len(towers), stuck_count), False
        if failure and history.passed_description is None:
            max_tower_count = len(towers) + self._count_unreported_towers(fleet, release, reports, towers)
            if not _find_failed_vote(regressions, min(max_tower_count, MAX_GROUP_SIZE), stuck_count):
                failure, is_failure_open = None, True
        if self._has_new_hub_model:
            failure = failure or _find_weighted_failure(fleet, regressions, active, machines)
        if not is_alone:
            failure = failure or _find_pooled_cost_failure([compared[key] for key in active], self._tower_deviation)
        silent_count = sum(key not in reports and key in fleet.towers_by_id for key in history.member_ids)
        evidence = self._count_votes(len(towers), lost_count, passed, len(failed_ids), failure)
        evidence = evidence._replace(
            result="pending" if is_failure_open and not failure else evidence.result,
            lost_count=lost_count,
            unreachable_count=silent_count - lost_count,
            has_traffic=any(tower.requests_per_s for tower in towers.values()),
            is_transferring=hub_evidence.is_transferring or any(map(_is_transferring, towers.values())),
            is_rollout_stuck=bool(towers or lost_count) and not active,
            can_add_tower=self._can_add_tower(fleet, towers, failed_ids | passed.keys(), reports),
        )
        group_regressions = _select_group_regressions(all_regressions, compared)
        for name, group in groups.items():
            lost_ids = history.group_member_ids.intersection(key for _, key in self._groups[name])
            lost_count = self._count_lost_members(fleet, lost_ids, reports)
            vote = self._evaluate_group(fleet, group, lost_count, compared, group_regressions, age_s)
            indices = [self._earlier_waves.get(key, -1) for key in group or lost_ids]
            evidence = _add_group_vote(evidence, name, vote._replace(wave_index=statistics.mode(indices or [None])))
        return evidence

    def _record_disturbances(
        self, fleet: Fleet, towers: Mapping[str, checks.TrialReports], controls: Reports, machines: Reports
    ) -> None:
        """A surge explains no hub error, and no miss in a hub whose machines have measured the model as slower."""
        if self.baseline.is_learned_step:
            return
        loaded_ids = {key for key, machine in machines.items() if self.trial.generation in machine.newest.loads}
        hub_loads = self._measure_hub_loads(fleet, towers, controls) if self._has_new_hub_model else {}
        usual_rates = self.history.usual_rates
        for key, reports in towers.items():
            tower, hub = reports.current, fleet.get_hub(key)
            tower_ratio, hub_ratio = compute_work_ratios(reports)
            loads: list[tuple[TowerCheck, Load, float]] = [
                (check, measure_load(check, key, reports, usual_rates), tower_ratio)
                for check in (_LATE_DECISIONS, _SHED_ROWS)
            ]
            if hub_loads:
                loads += [(check, hub_loads[check, hub.id], hub_ratio) for check in (_QUEUE_MISSES, _UNANSWERED)]
                load = measure_load(_ALL_MISSES, key, reports, usual_rates)
                if measure_hub_miss_share(_ALL_MISSES, tower) <= MAX_MISS_INCREASE:
                    loads.append((_ALL_MISSES, load, hub_ratio))
            explained = [check for check, load, ratio in loads if is_surge(check, tower, load, ratio)]
            is_hub_loading = not tower.is_parent_standby and loaded_ids.isdisjoint(item.id for item in hub.machines)
            if is_outage(tower, fleet.telemetry.report_interval_s, is_hub_loading):
                explained += _QUEUE_MISSES, _UNANSWERED, _ALL_MISSES
            for check in explained:
                self._undisturbed.record_disturbance(check, key, tower)

    def _measure_hub_loads(
        self, fleet: Fleet, towers: Mapping[str, checks.TrialReports], controls: Reports
    ) -> dict[tuple[TowerCheck, str], Load]:
        """Sum the loads of each hub's watched towers, which share its workers whichever generation they run."""
        starts, parts = self._interval.control_starts, defaultdict(list)
        others = {key: checks.TrialReports(tower, starts.get(key), False, False) for key, tower in controls.items()}
        for key, reports in {**others, **towers}.items():
            is_avalanche = key in others or key in self.history.avalanche_ids
            for check in (_QUEUE_MISSES, _UNANSWERED):
                load = measure_load(check, key, reports, self.history.usual_rates, is_avalanche)
                parts[check, fleet.get_hub(key).id].append(load)
        return {key: Load(*map(sum, zip(*loads, strict=True))) for key, loads in parts.items()}

    def _select_active(self, towers: Reports) -> Reports:
        return {key: tower for key, tower in towers.items() if tower.generation == self.trial.generation}

    def _collect_votes(
        self, active: Reports, compared: Mapping[str, checks.TrialReports], all_regressions: Regressions
    ) -> tuple[Regressions, set[str], Reports]:
        """Return the regressions of the towers `active`, the IDs of those that have failed, and those that pass."""
        regressions = {
            check: {key: by_tower[key] for key in by_tower.keys() & active.keys()}
            for check, by_tower in all_regressions.items()
        }
        failed_ids = {tower_id for by_tower in regressions.values() for tower_id in by_tower}
        passed = {key: active[key] for key in active if key not in failed_ids and self._can_pass(key, compared[key])}
        return regressions, failed_ids, passed

    def _evaluate_group(
        self,
        fleet: Fleet,
        towers: Reports,
        lost_count: int,
        compared: Mapping[str, checks.TrialReports],
        all_regressions: Regressions,
        age_s: float,
    ) -> Evidence:
        """A group is pending while more votes can fail it, or while most of its towers may have crashed."""
        active = self._select_active(towers)
        regressions, failed_ids, passed = self._collect_votes(active, compared, all_regressions)
        inactive = [towers[key] for key in towers.keys() - active.keys()]
        voter_count = len(towers) - (stuck_count := _count_stuck_towers(fleet, inactive, age_s))
        if len(towers) >= 2 and (
            failure := _find_failed_vote(regressions, len(towers), stuck_count)
            or _find_pooled_cost_failure([compared[key] for key in active], GROUP_COST_DEVIATION)
        ):
            return Evidence("failed", failure)
        is_open = voter_count >= max(2, 2 * len(passed)) and len(passed) + len(failed_ids) < voter_count
        is_lost = lost_count > max(1, len(active))
        return Evidence(
            "pending" if is_open or is_lost else "passed",
            f"{len(passed)} of {len(towers)} towers with traffic have passed, and {lost_count} have disconnected",
            is_transferring=any(map(_is_transferring, inactive)),
            is_rollout_stuck=is_lost and not active,
        )

    def _evaluate_machines(self, fleet: Fleet, machines: Reports, reports: Reports) -> Evidence:
        problems, passed_loads = [], []
        for machine_id, machine in machines.items():
            if (load := machine.newest.loads.get(self.trial.generation)) is None:
                continue
            problem = load.error and f"the hub model does not load: {load.error}"
            if not problem and self._is_slower(machine) is not False:
                problem = self._find_capacity_problem(fleet, machine_id, reports)
            if problem:
                problems.append(f"{problem} ({machine_id})")
            else:
                passed_loads.append(load)
        passed_count = len(passed_loads)
        counts = len(machines), passed_count, len(problems)
        if 2 * len(problems) > len(machines):
            return Evidence("failed", f"on {len(problems)} of {len(machines)} hub machines, {problems[0]}", *counts)
        if 2 * passed_count > len(machines):
            speed = f"{passed_loads[0].min_latency_ms:.1f} ms per call and {passed_loads[0].rows_per_s:.0f} rows/s"
            return Evidence("passed", f"{passed_count} of {len(machines)} hub machines serve it, at {speed}", *counts)
        return Evidence(
            "split" if passed_count + len(problems) == len(machines) else "pending",
            f"{passed_count} of {len(machines)} connected hub machines have loaded the hub model",
            *counts,
            is_transferring=any(map(_is_transferring, machines.values())),
        )

    def _find_capacity_problem(self, fleet: Fleet, machine_id: str, reports: Reports) -> str | None:
        """Assume the hub's rate without an avalanche. After the first stage, the towers' answers show the capacity."""
        loads = reports[machine_id].newest.loads
        load, baseline = loads[self.trial.generation], loads.get(self._get_baseline_number())
        if self.trial.stage != "hubs":
            return checks.find_speed_problem(load, 0)
        connected = (reports.get(tower.id) for tower in fleet.towers_by_hub_id[fleet.get_hub(machine_id).id])
        towers = [tower for tower in connected if tower and tower.is_serving]
        rates = sorted(tower.compute_rate(("decisions_total",)) for tower in towers)
        if len(rates) > 1:  # One tower's counter must not decide the stage.
            rates[-1] = rates[-2]
        rows_per_s = fleet.learning.escalation_share * sum(rates)
        return checks.find_speed_problem(load, rows_per_s) or checks.find_slack_problem(
            load, baseline, rows_per_s, [tower.newest.round_trip_ms for tower in towers]
        )

    def _is_slower(self, machine: NodeReports) -> bool | None:
        """Return None if the machine has not measured both generations."""
        if not self._has_new_hub_model:
            return False
        load, baseline = map(machine.newest.loads.get, (self.trial.generation, self._get_baseline_number()))
        return checks.is_slower(load, baseline) if load and baseline and not baseline.error else None

    def _get_baseline_number(self) -> int:
        return self.baseline.manifest.number if self.baseline.manifest else 0

    def _select_towers(self, release: Release, reports: Reports) -> tuple[Reports, Reports, dict[str, Reports]]:
        """Sample the connected towers with traffic: those of the stage, the controls, and those of each group."""
        towers: dict[str, NodeReports] = {}
        controls: dict[str, NodeReports] = {}
        for rank, tower_id in self._ranks:
            group = towers if release.canary is None or rank < release.canary_rank_limit else controls
            if len(group) < MAX_GROUP_SIZE and (tower := reports.get(tower_id)) and self._has_traffic(tower):
                group[tower_id] = tower
                if len(group) == MAX_GROUP_SIZE and (group is controls or release.canary is None):
                    break
        # A wave of one tower votes together with the earlier ones, so that one tower decides no trial of several.
        if len({*towers, *self.history.member_ids}.difference(self._earlier_waves)) == 1:
            earlier_ids = (key for key in self._earlier_waves if key in reports and self._has_traffic(reports[key]))
            towers |= {key: reports[key] for key in itertools.islice(earlier_ids, LABEL_SAMPLE_SIZE)}
        first_ranks = self._ranks[: 2 * MAX_GROUP_SIZE]
        assigned_ids = (key for rank, key in first_ranks if release.canary is None or rank < release.canary_rank_limit)
        samples = [towers]
        for ranks in self._groups.values():
            tower_ids = (key for rank, key in ranks if release.canary is None or rank < release.canary_rank_limit)
            serving_ids = (key for key in tower_ids if key in reports and self._has_traffic(reports[key]))
            samples.append({key: reports[key] for key in itertools.islice(serving_ids, LABEL_SAMPLE_SIZE)})
        self.watched_ids = {*controls, *assigned_ids}.union(*samples)
        # A standby hub may be too distant or too busy for its guests. The other towers then judge the hub model.
        if self._has_new_hub_model and any(
            (tower := reports.get(tower_id)) and not tower.is_parent_standby and tower.is_serving
            for _, tower_id in self._ranks
        ):
            samples = [
                {key: item for key, item in sample.items() if not is_unanswered_guest(item)} for sample in samples
            ]
        return samples[0], controls, dict(zip(self._groups, samples[1:], strict=True))

    def _count_unreported_towers(self, fleet: Fleet, release: Release, reports: Reports, towers: Reports) -> int:
        """Count the trial's connected towers that seem idle, but whose newest report may precede the traffic."""
        min_received_s = self.traffic_start_s + fleet.telemetry.report_interval_s
        return sum(
            reports[tower_id].received_s < min_received_s
            for rank, tower_id in self._ranks
            if tower_id in reports and tower_id not in towers
            if release.canary is None or rank < release.canary_rank_limit
        )

    def _has_traffic(self, tower: NodeReports) -> bool:
        """A tower whose requests stop before it has enough of them to vote has none."""
        if tower.generation != self.trial.generation or tower.report_count < 3:
            return tower.is_serving
        error_count = tower.newest.sum_counters(ERROR_COUNTERS) - tower.first.sum_counters(ERROR_COUNTERS)
        return tower.newest.generation_decisions + error_count >= self._min_decision_count or (tower.requests_per_s > 0)

    def _count_lost_members(self, fleet: Fleet, tower_ids: Iterable[str], reports: Reports) -> int:
        """Count the members that may have crashed: they do not report, although their hub does."""
        return sum(
            any(machine.id in reports for machine in fleet.get_hub(tower_id).machines)
            for tower_id in tower_ids
            if tower_id not in reports and tower_id in fleet.towers_by_id
        )

    def _can_add_tower(self, fleet: Fleet, towers: Reports, voter_ids: set[str], reports: Reports) -> bool:
        """Lost canaries are replaced only while the replacements vote, so that few towers can crash."""
        added_ids = self.history.member_ids - {tower_id for _, tower_id in self._ranks[: count_canaries(fleet)]}
        open_count = len(added_ids & towers.keys() - voter_ids) + self._count_lost_members(fleet, added_ids, reports)
        max_count = min(count_canaries(fleet) + MAX_EXTRA_CANARY_COUNT, MAX_GROUP_SIZE)
        return (
            open_count < MAX_EXTRA_CANARY_COUNT
            and len(voter_ids) + open_count < max_count
            and len(towers) < MAX_GROUP_SIZE
        )

    def _list_escalation_checks(self, machines: Reports) -> dict[TowerCheck, set[str]]:
        """Return each check, with the towers whose missed escalations have another explanation."""
        result: dict[TowerCheck, set[str]] = {_HUB_ERRORS: set()}
        exempt_ids = self.history.avalanche_ids | self.history.degraded_hub_member_ids
        if 2 * sum(self._is_slower(machine) is True for machine in machines.values()) > len(machines):
            result[_ALL_MISSES] = exempt_ids
        if self._has_new_hub_model and self.baseline.manifest:
            result[_QUEUE_MISSES] = exempt_ids  # Its cost may depend on the rows, which a load does not measure.
            result[_UNANSWERED] = self.history.avalanche_ids
        return result

    def _list_request_checks(self) -> list[TowerCheck]:
        """An error counts only if the generation can have caused it, so that a faulty client rejects nothing."""
        manifest, baseline = self.manifest, self.baseline.manifest or self.manifest
        codes = []
        if manifest.feature_count != baseline.feature_count:
            codes.append("wrong_feature_count")
        if {gate.decision_type for gate in baseline.gates} - {gate.decision_type for gate in manifest.gates}:
            codes.append("unknown_decision_type")
        errors = ("model_failures_total", *(f"client_errors_total:{code}" for code in codes))
        name = f"share of failed requests ({', '.join([*codes, 'non_finite'])})"
        result = [TowerCheck(name, MAX_ERROR_INCREASE, errors, REQUEST_COUNTERS, MAX_ERROR_TOWER_SHARE)]
        if manifest.lineage != baseline.lineage:
            errors = tuple(counter for counter in ERROR_COUNTERS if counter != _OVERLOADED)
            result.append(TowerCheck("share of failed requests", MAX_OUTAGE_INCREASE, errors, REQUEST_COUNTERS))
            result += (_LATE_DECISIONS, _SHED_ROWS) if self._has_new_tower_model else ()
        # Without control towers, drift would reject the learned generation that adapts to it. A comparison with
        # its parent on the same rows has no such bias.
        if self._has_new_tower_model and (self.trial.stage == "canary" or not self.baseline.was_compared_by_core):
            loss_check = checks.LossCheck(
                "log loss on reported outcomes",
                MAX_RELATIVE_LOSS_INCREASE,
                fleet_loss=self.baseline.fleet_loss,
                needs_own_baseline=bool(self._groups or self.trial.wave_count),
            )
            result.append(loss_check)
        for decision_type in (gate.decision_type for gate in manifest.gates):
            name = f"cost of the {decision_type.label} actions"
            result.append(
                checks.CostCheck(
                    name, MAX_COST_INCREASE, decision_type=decision_type, tower_deviation=self._tower_deviation
                )
            )
        return result

    def _can_pass(self, tower_id: str, reports: checks.TrialReports) -> bool:
        """A new hub model does not pass while its unanswered share is over the limit, even if not yet significantly."""
        is_learned, tower = self.baseline.is_learned_step, reports.current
        baseline_share = _UNANSWERED.measure_generation(reports.baseline).mean if reports.baseline else 0.0
        max_share = min(baseline_share + MAX_OUTAGE_INCREASE, 1)
        undisturbed = self._undisturbed.select_reports(_UNANSWERED, tower_id, reports).current
        unanswered = _UNANSWERED.measure_generation(undisturbed)
        unanswered = unanswered if unanswered.size >= MIN_SAMPLE_SIZE else _UNANSWERED.measure_generation(tower)
        return (
            tower.report_count >= (2 if is_learned else 3)  # A DeadlineCheck needs two intervals.
            and (tower.newest if is_learned else tower.previous).generation_decisions >= self._min_decision_count
            and not checks.is_replay_awaited(tower)
            and (is_learned or not checks.is_comparison_awaited(reports))
            and not (self._has_new_hub_model and unanswered.mean >= max_share)
        )

    def _count_votes(
        self,
        tower_count: int,
        lost_count: int,
        passed: Reports,
        failed_count: int,
        failure: str | None,
    ) -> Evidence:
        decision_count = sum(tower.newest.generation_decisions for tower in passed.values())
        counts = tower_count, len(passed), failed_count, decision_count
        if failure:
            return Evidence("failed", failure, *counts)
        description = f"{len(passed)} of {tower_count} towers with traffic have passed, with {decision_count} decisions"
        voter_count = tower_count
        if self.trial.stage == "canary":
            voter_count = max(tower_count + lost_count, min(2, len(self.history.member_ids)))
            description += f"; {lost_count} more have disconnected" if lost_count else ""
        if 2 * len(passed) > voter_count:
            return Evidence("passed", description, *counts)
        return Evidence("split" if len(passed) + failed_count == tower_count else "pending", description, *counts)


def is_unanswered_guest(tower: NodeReports) -> bool:
    """Return whether the tower reports through a standby hub that answers few of its rows."""
    return tower.is_parent_standby and _UNANSWERED.measure_generation(tower).mean >= MAX_OUTAGE_INCREASE


def _select_group_regressions(regressions: Regressions, compared: Mapping[str, checks.TrialReports]) -> Regressions:
    """Omit the increases of cost that are within GROUP_COST_DEVIATION."""
    selected = dict(regressions)
    for check, by_tower in regressions.items():
        if isinstance(check, checks.CostCheck):
            wider = dataclasses.replace(check, tower_deviation=GROUP_COST_DEVIATION)
            selected[check] = {key: by_tower[key] for key in by_tower if wider.find_regression(compared[key], None)}
    return selected


def _add_group_vote(evidence: Evidence, name: str, vote: Evidence) -> Evidence:
    """A group can fail the stage, or keep it from passing."""
    if evidence.result == "failed" or vote.result == "passed":
        return evidence
    if vote.result == "failed" or evidence.result == "passed":
        evidence = evidence._replace(
            result=vote.result, description=f"in {name}, {vote.description}", wave_index=vote.wave_index
        )
    return evidence._replace(
        is_transferring=evidence.is_transferring or vote.is_transferring,
        is_rollout_stuck=evidence.is_rollout_stuck or vote.is_rollout_stuck,
    )


def _count_stuck_towers(fleet: Fleet, inactive: Iterable[NodeReports], age_s: float) -> int:
    """Count the towers of `inactive`, which do not run the generation, that the trial no longer waits for."""
    timeout_s = fleet.release.canary_timeout_s
    return sum(age_s >= timeout_s * (1 if _is_transferring(tower) else STALL_TIMEOUT_SHARE) for tower in inactive)


def _find_failed_vote(regressions: Regressions, tower_count: int, stuck_count: int) -> str | None:
    """A tower that cannot activate the generation says nothing in its favor, so it does not outvote a failure."""
    voter_count = tower_count - stuck_count
    for check, by_tower in regressions.items():
        if len(by_tower) > check.max_failed_share * voter_count and len(by_tower) >= min(2, tower_count):
            actual, expected = map(statistics.median, zip(*by_tower.values(), strict=True))
            description = f"the {check.name} is {actual:.3f}; expected about {expected:.3f}"
            return f"on {len(by_tower)} of {voter_count} towers, {description}"
    return None


def _find_weighted_failure(fleet: Fleet, regressions: Regressions, active: Reports, machines: Reports) -> str | None:
    """Weight the misses that hubs cause by traffic. A single tower counts only if its hub has a busy worker."""
    for check in (_HUB_ERRORS, _QUEUE_MISSES):
        if not (by_tower := regressions.get(check)):
            continue
        if len(by_tower) == 1 and not _is_hub_busy(fleet, next(iter(by_tower)), machines):
            continue
        sizes = {key: check.measure_generation(tower).size for key, tower in active.items()}
        excess = sum((actual - expected) * sizes[key] for key, (actual, expected) in by_tower.items())
        if (increase := excess / sum(sizes.values())) > check.max_increase:
            return f"the {check.name} rose by {increase:.3f} in total, on {len(by_tower)} of {len(active)} towers"
    return None


def _find_pooled_cost_failure(towers: Iterable[checks.TrialReports], tower_deviation: float) -> str | None:
    """Together, the towers' outcomes show an increase that is within the sampling error of each."""
    by_tower = [item for tower in towers if (item := checks.read_comparisons(tower, tower_deviation))]
    for decision_type in DecisionType:
        if regression := find_confirmed_regression(by_tower, decision_type):
            return f"on {len(by_tower)} towers, {regression.describe_costs('the baseline')}"
    return None


def _is_hub_busy(fleet: Fleet, tower_id: str, machines: Reports) -> bool:
    return any(
        (percent or 0) >= MIN_BUSY_WORKER_PERCENT
        for machine in fleet.get_hub(tower_id).machines
        if machine.id in machines
        for percent in machines[machine.id].newest.worker_utilization_percents
    )


def _is_transferring(node: NodeReports) -> bool:
    return node.newest.transfer_size_bytes > 0
