"""Declares what a recovery and a restore do with each field of `Release` and `CoreState`. This module does no I/O.

A field without a rule would silently take its default after the loss of the core's disks, so a test requires one.
"""

from collections.abc import Mapping
from enum import Enum
from typing import Any


class Rule(Enum):
    COMMAND = "`merge_commands` takes it from the release with the newest command on its subject"
    UNITED = "`merge_states` keeps the last entries of all releases"
    MERGED = "`merge_states` or `continue_release` combines those of all states"
    NEWEST = "the core continues with that of the state which has the newest models"
    FORMAT = "a recovery takes it from the release with the newest models, and a restore keeps the core's"
    ADOPTED = "a recovery resets it, and each generation that a recovery or a restore adopts adds to it"
    EPOCH = "each recovery sets it, and a restore keeps the core's"
    COPIED = "`update_release` copies it from the state"
    LOCAL = "the core keeps its own; with its disks, it is lost and starts again from its default"


def _declare_rules(**names: str) -> dict[str, Rule]:
    return {name: Rule[rule.upper()] for rule, fields in names.items() for name in fields.split()}


RELEASE_RULES = _declare_rules(
    command="pinned recovery revocations_version moves_version has_archived_tips validation_schema command_times_ms",
    united="archived_tips skipped_ranges",
    newest="released canary canary_rank_limit canary_salt staged staged_machine_ids rollback_target rollout",
    local="format_version",
    format="fleet_format stored_lineages",
    adopted="head branch_tips pending_folds jumps",
    epoch="sequence hub_sets read_back origin_token",
    copied="paused validation_rows min_generation requests",
)
STATE_RULES = _declare_rules(
    command="paused validation_rows",
    merged="""release history failed_ancestors suspect_ancestors refuted_imports inactive_validations
        released_generations requests""",
    newest="trial_baseline unvalidated_imports interrupted_import interrupted_baseline lost_generations",
    adopted="retained recovered lineage_heads inexact_tips ledger covered_archived_tips",
    epoch="min_generation promise unread_hub_ids recovered_release recovered_until",
    local="""format_version manifests samples collector_id expired_branch_count queued_import superseded_request_id
        tower_registry refused_imports""",
)


def select_fields(record: object, rules: Mapping[str, Rule], *selected: Rule) -> dict[str, Any]:
    """Return the fields of `record` that have one of the `selected` rules."""
    return {name: getattr(record, name) for name, rule in rules.items() if rule in selected}
