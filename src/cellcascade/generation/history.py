"""The release history: why each generation exists, and what became of it."""

from typing import Literal

import msgspec

from cellcascade.generation.comparison import Comparison
from cellcascade.generation.manifest import GenerationKind
from cellcascade.model.training.action_costs import Comparisons
from cellcascade.model.training.scores import Quality, Scores, summarize_scores

OPERATOR_ROLLBACK_PREFIX = "rollback by "
"""It begins the `cause` of such a generation, and the operator's ID follows."""
SCORED_MODELS = ("tower", "hub", "tower_only", "cascade")

Verdict = Literal["in_trial", "healthy", "unverified", "unhealthy", "rejected", "withheld", "rolled_back", "replaced"]
"""
`unverified`: released, and replaced before its trial had enough evidence.
`unhealthy`: failed its trial, but stayed released because an operator chose it or nothing preceded it.
`rejected`: failed validation or its trial, and was rolled back automatically.
`withheld`: committed and never released to all towers, without a fault being found.
`rolled_back`: served, and discarded by the rollback of an operator or together with a rejected generation.
`replaced`: the core lost it, continued without it, and later got it back from a hub or a backup.
"""

Stage = Literal["hubs", "canary", "fleet"]
"""Who runs a generation in trial: a few hub machines, also the canary towers, or all towers."""


class ShadowTypeResult(msgspec.Struct, frozen=True):
    """Compares the candidate's tower model with the served ones, on the same rows of one decision type."""

    decision_type: str
    row_count: int
    changed_share: float
    outcome_count: int = 0
    served_cost: float | None = None
    cost_difference: float | None = None
    """The candidate's cost minus `served_cost`. Both are means over the outcomes, and None without any."""
    interval: tuple[float, float] | None = None
    """The 95% confidence interval of `cost_difference`."""


class ShadowResult(msgspec.Struct, frozen=True):
    selector: str
    tower_count: int
    reporting_count: int
    types: tuple[ShadowTypeResult, ...]

    def describe(self) -> list[str]:
        lines = []
        for item in self.types:
            costs = "no outcomes yet"
            if item.interval:
                low, high = item.interval
                costs = (
                    f"the cost per outcome changes by {item.cost_difference:+.4f} from {item.served_cost:.4f} "
                    f"(95% interval {low:+.4f} to {high:+.4f}; {item.outcome_count:,} outcomes)"
                )
            lines.append(
                f"{item.decision_type}: {item.changed_share:.1%} of {item.row_count:,} actions change; {costs}"
            )
        return lines


class WaveRecord(msgspec.Struct, frozen=True):
    selector: str
    """Empty for the core's own choice of canaries, and `*` for all remaining towers."""
    tower_count: int | None
    """None for `*`."""
    result: Literal["started", "passed", "failed"]


class ReleaseRecord(msgspec.Struct, frozen=True, kw_only=True):
    generation: int
    timestamp_seconds: float
    """The wall clock of the committing site."""
    kind: GenerationKind
    cause: str
    restores: int | None = None
    verdict: Verdict = "in_trial"
    earlier_verdict: Verdict = "unverified"
    """The verdict that `rolled_back` has replaced. It returns if a later rollback undoes that one."""
    reason: str = ""
    """The evidence for `verdict`."""
    comparison: Comparison | None = None
    """With the parent of a learned generation, or with the generation that an import replaced, at the commit."""
    tower_scores: Scores = ()
    """The tower model's scores on the outcomes that clients reported while towers served it."""
    hub_scores: Scores = ()
    """The hub model's scores on the samples of the next round."""
    tower_only_scores: Scores = ()
    cascade_scores: Scores = ()
    """The scores without escalation, and with every escalation answered, on the same rows of those samples."""
    escalation_costs: Comparisons = ()
    """The paired costs of those two, which give the sampling error of the saving."""
    shadow: ShadowResult | None = None
    waves: tuple[WaveRecord, ...] = ()
    """Of an import whose towers an operator has chosen."""

    def summarize_quality(self) -> dict[str, Quality | None]:
        return {model: summarize_scores(getattr(self, f"{model}_scores")) for model in SCORED_MODELS}


class RefusedImport(msgspec.Struct, frozen=True):
    """A `publish` that the core refused, so that it has no generation."""

    timestamp_seconds: float
    operator_id: str
    label: str
    model_hash: str
    reason: str


class TrialProgress(msgspec.Struct, frozen=True):
    generation: int
    stage: Stage
    elapsed_s: float
    node_count: int
    """The hub machines, or the towers with traffic, that take part."""
    passed_count: int
    failed_count: int
    awaited: str


class WaveProgress(msgspec.Struct, frozen=True):
    selector: str
    """Empty for the core's own choice of canaries, and `*` for all remaining towers."""
    tower_count: int
    has_passed: bool


class RolloutProgress(msgspec.Struct, frozen=True):
    generation: int
    state: Literal["shadow", "checking", "held", "restarting"]
    """`held`: the last wave has passed, and awaits `promote`. `restarting`: a recovery has interrupted the trial."""
    is_held: bool
    waves: tuple[WaveProgress, ...]
    shadow: ShadowResult | None = None
