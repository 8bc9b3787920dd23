"""Shows the progress of a run on standard error: a live table on a terminal, and otherwise a line now and then."""

import asyncio
import time
from collections import deque
from collections.abc import Sequence

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from cellcascade.lab.cluster.host import Host
from cellcascade.lab.faults.specs import AnyFault
from cellcascade.lab.load.recorder import LoadProgress

REFRESH_INTERVAL_S = 0.25
LINE_INTERVAL_S = 5.0
ACCURACY_WINDOW_S = 3.0
MAX_LISTED_GENERATIONS = 4


class ProgressDisplay:
    def __init__(self, host: Host, active_faults: Sequence[AnyFault]) -> None:
        self.load_progress: dict[str, LoadProgress] = {}
        """The latest counts of each load process."""
        self._host = host
        self._active_faults = active_faults
        self._console = Console(stderr=True)
        interval_s = REFRESH_INTERVAL_S if self._console.is_terminal else LINE_INTERVAL_S
        self._recent_totals = deque([LoadProgress()], maxlen=int(ACCURACY_WINDOW_S / interval_s) + 2)
        self.set_stage("starting", time.monotonic(), host.plan.scenario.ready_timeout_s)

    def set_stage(self, name: str, start_s: float, limit_s: float) -> None:
        self._stage, self._stage_start_s, self._stage_limit_s = name, start_s, limit_s

    async def run(self) -> None:
        plan, core = self._host.plan, self._host.plan.fleet.cores[0]
        self._print_line(
            f"{plan.scenario.name}: {len(plan.fleet.towers)} towers, {len(plan.fleet.machines_by_id)} hub machines and "
            f"{len(plan.fleet.cores)} cores in {len(plan.processes)} processes; CPU quotas: {self._host.cpu_quotas}"
        )
        self._print_line(f"dashboard: http://{core.http_host}:{core.http_port}/")
        while not self._console.is_terminal:
            await asyncio.sleep(LINE_INTERVAL_S)
            self._print_line(" | ".join(f"{label} {text}" for label, text in self._describe_state().items()))
        with Live(console=self._console, auto_refresh=False) as live:
            while True:
                table = Table.grid(padding=(0, 2))
                table.add_column(style="bold")
                table.add_row("", ProgressBar(self._stage_limit_s, self._get_elapsed_s(), width=50))
                for label, text in self._describe_state().items():
                    table.add_row(label, Text(text))
                live.update(table, refresh=True)
                await asyncio.sleep(REFRESH_INTERVAL_S)

    def _print_line(self, line: str) -> None:
        self._console.print(Text(line), soft_wrap=True)

    def _get_elapsed_s(self) -> float:
        return max(0.0, time.monotonic() - self._stage_start_s)

    def _describe_state(self) -> dict[str, str]:
        tracker = self._host.tracker
        tracker.read_receipts()
        tower_counts = sorted(tracker.count_towers_by_generation().items(), reverse=True)[:MAX_LISTED_GENERATIONS]
        state = {
            self._stage: f"{self._get_elapsed_s():.0f} of {'' if self._stage == 'load' else 'at most '}"
            f"{self._stage_limit_s:.0f} s",
            "generation": ", ".join(f"{number or 'none'} on {count} towers" for number, count in tower_counts),
            **self._describe_load(),
            "faults": ", ".join(
                f"{fault.kind} {fault.targets[0] if len(fault.targets) == 1 else f'{len(fault.targets)} nodes'}"
                for fault in self._active_faults
            ),
            "error": "".join(self._host.errors[-1:]),
        }
        return {label: text for label, text in state.items() if text}

    def _describe_load(self) -> dict[str, str]:
        shards, tracker = self.load_progress.values(), self._host.tracker
        total = LoadProgress(
            sum(shard.decision_count for shard in shards),
            sum(shard.correct_count for shard in shards),
            sum(shard.low_confidence_count for shard in shards),
            sum(shard.on_time_count for shard in shards),
        )
        if not total.decision_count:
            return {}
        self._recent_totals.append(total)
        earlier = self._recent_totals[0]
        recent_count = total.decision_count - earlier.decision_count
        return {
            "decisions": f"{total.decision_count:,}",
            "escalations": f"{total.on_time_count / max(1, total.low_confidence_count):.2%} on time",
            "accuracy": f"{(total.correct_count - earlier.correct_count) / recent_count:.3f}" if recent_count else "",
            "deltas": f"{len(tracker.acknowledged_ids)} acknowledged, {len(tracker.folded_ids)} folded",
        }
