"""Checks of the deltas. Each yields one message per violation."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np
from history import CLOCK_TOLERANCE_S, History

BLOCK_SIZE = 128
MAX_STALENESS = 3
DEFAULT_RETAINED_BRANCHES = 32


def format_delta_id(receipt_entry: list) -> str:
    return ".".join(map(str, receipt_entry[0]))


def get_base(history: History, delta_id: str) -> int:
    return msgspec.msgpack.decode(history.deltas[delta_id])["content"]["base_generation"]


def list_folds(history: History) -> defaultdict[str, list[int]]:
    folds = defaultdict(list)
    for number in sorted(history.generations):
        for entry in history.generations[number].receipt["entries"]:
            folds[format_delta_id(entry)].append(number)
    return folds


def check_copies(history: History) -> Iterator[str]:
    copies = history.group_events("copy_observed", "delta_id")
    for delta_id, (acknowledgement, *_) in history.group_events("delta_acknowledged", "delta_id").items():
        sha256 = hashlib.sha256(history.deltas[delta_id]).hexdigest()
        latest_s = acknowledgement["time_s"] + CLOCK_TOLERANCE_S
        nodes = {copy["node"] for copy in copies[delta_id] if copy["sha256"] == sha256 and copy["time_s"] <= latest_s}
        if len(nodes) < 2:
            yield f"{delta_id} was acknowledged at {acknowledgement['time_s']:.2f} s with copies on {nodes}"


def count_deltas_in_weights(history: History) -> dict[int, Counter[str]]:
    """Return how often each generation's tower model contains each delta. `check_weights` verifies every step."""
    by_model, by_number = defaultdict(Counter), {}
    for number, generation in history.generations.items():
        if entries := generation.receipt["entries"]:
            added = Counter(map(format_delta_id, entries))
            by_model[generation.tower.sha256] = by_model[generation.tower.base_sha256] + added
        by_number[number] = by_model[generation.tower.sha256]
    return by_number


def list_tips(history: History) -> list[int]:
    """Return the newest generation of each set of deltas that no other generation exceeds."""
    contents = count_deltas_in_weights(history)
    newest = {frozenset(counts): number for number, counts in contents.items() if number not in history.void_numbers}
    return [number for ids, number in newest.items() if not any(ids < other for other in newest)]


def list_destroyed_ids(history: History) -> set[str]:
    """Return the deltas whose tower, and every hub machine that ever stored them, got an earlier image at once."""
    copies = history.group_events("copy_observed", "delta_id")
    return {
        delta_id
        for event in history.events["towers_restored"]
        for delta_id, items in copies.items()
        if all(item["node"] in event["machine_ids"] for item in items)
        and all(event["image_ns"] < item["monotonic_ns"] < event["monotonic_ns"] for item in items)
    }


def classify_deltas(history: History) -> dict[str, str]:
    """Return the final state of each acknowledged or folded delta: `restorable`, `expired`, `destroyed` or `lost`.

    A delta has expired only if the core exports `release.retained_branches` unserved branches newer than its own.
    """
    contents = {number: frozenset(counts) for number, counts in count_deltas_in_weights(history).items()}
    exported = [number for number, path in history.final_exports.items() if history.has_equal_models(path, number)]
    restorable_ids = set().union(*(contents[number] for number in exported))
    # A rollback repeats a branch's deltas under a higher number, so the newest generation dates the branch.
    newest = {ids: number for number, ids in contents.items()}
    tips = {ids for ids in newest if not any(ids < other for other in newest)}
    retained = [newest[ids] for ids in tips & {contents[number] for number in exported} - {contents[max(contents)]}]
    limit = history.fleet.get("release", {}).get("retained_branches", DEFAULT_RETAINED_BRANCHES)
    unexpired_ids = set().union(*(ids for ids in tips if sum(number > newest[ids] for number in retained) < limit))
    states = dict.fromkeys(history.group_events("delta_acknowledged", "delta_id"), "lost")
    states |= dict.fromkeys(states.keys() & list_destroyed_ids(history), "destroyed")
    states |= dict.fromkeys(set().union(*tips), "expired") | dict.fromkeys(unexpired_ids, "lost")
    return states | dict.fromkeys(restorable_ids, "restorable")


def check_receipts(history: History) -> Iterator[str]:
    """One generation folds each delta, and the core can export weights with it at the end.

    The only exemption is an unfolded delta of which the driver has destroyed every copy.
    """
    folds, counts = list_folds(history), count_deltas_in_weights(history)
    groups = defaultdict(list)
    for delta_id, state in sorted(classify_deltas(history).items()):
        if state != "destroyed" and (len(folds[delta_id]) != 1 or state != "restorable"):
            groups[state, tuple(folds[delta_id])].append(delta_id)
    for (state, numbers), ids in groups.items():
        yield f"{len(ids)} {state} deltas, such as {ids[0]}, are folded into the generations {list(numbers)}"
    for number, generation in history.generations.items():
        if repeated_count := sum(count > 1 for count in counts[number].values()):
            yield f"the weights of generation {number} contain {repeated_count} deltas more than once"
        if superseded := generation.receipt["superseded"]:
            yield f"generation {number} lists {len(superseded)} deltas that it did not apply"


def check_lineages(history: History) -> Iterator[str]:
    """A delta is folded into weights that were learned from the same imported tower model as its base."""
    origins: dict[str, str] = {}
    for number, generation in history.generations.items():
        model = generation.tower
        origin = origins.setdefault(model.sha256, origins.get(model.base_sha256, model.sha256))
        for delta_id in map(format_delta_id, generation.receipt["entries"]):
            if origins.get(history.generations[get_base(history, delta_id)].tower.sha256) != origin:
                yield f"{delta_id} is folded into generation {number}, which descends from another import"


def compute_mean_coefficients(history: History, entries: list[list]) -> np.ndarray:
    total = 0
    for entry in entries:
        *_, weight, clip_norm = entry
        update = msgspec.msgpack.decode(history.deltas[format_delta_id(entry)])["content"]["update"][8:]
        block_count = len(update) // (2 + BLOCK_SIZE // 8)
        magnitudes = (np.frombuffer(update, "<u2", block_count).astype("<u4") << 16).view("<f4").astype(float)
        magnitudes *= clip_norm / max(BLOCK_SIZE * np.linalg.norm(magnitudes), clip_norm)
        signs = 1.0 - 2 * np.unpackbits(np.frombuffer(update[2 * block_count :], "u1"), bitorder="little")
        total += weight * np.rint(magnitudes * 2**26)[:, None] * signs.reshape(-1, BLOCK_SIZE)
    return total / 2**26 / sum(entry[-2] for entry in entries)


def check_weights(history: History) -> Iterator[str]:
    """The change between two tower models must be the compressed mean of the raw deltas in the receipt."""
    hadamard = np.ones((1, 1))
    while len(hadamard) < BLOCK_SIZE:
        hadamard = np.kron(hadamard, [[1, 1], [1, -1]])
    flip_bytes = np.frombuffer(hashlib.shake_128(b"cellcascade update 1").digest(4096), "u1")
    flips = 1.0 - 2 * np.unpackbits(flip_bytes, bitorder="little")
    models = {}
    for number, generation in history.generations.items():
        entries = generation.receipt["entries"]
        if number in history.void_numbers:
            continue
        if not (entries or generation.kind == "import" or generation.tower.sha256 in models):
            yield f"generation {number} has new weights and no delta"
        models[generation.tower.sha256] = generation.tower
        if not entries:
            continue
        actual = generation.tower.get_vector() - models[generation.tower.base_sha256].get_vector()
        mean = compute_mean_coefficients(history, entries) * generation.receipt["step"]
        magnitudes = np.square(mean).sum(axis=1) / np.maximum(np.abs(mean).sum(axis=1), 1e-30)
        blocks = np.where(mean < 0, -1, 1) @ hadamard * magnitudes[:, None]
        expected = blocks.ravel()[: len(actual)] * np.resize(flips, len(actual))
        if not actual.any():
            yield f"generation {number} has {len(entries)} deltas and changes no weight"
        if not np.allclose(actual, expected, rtol=2**-7, atol=1e-6):  # A patch rounds its magnitudes to bfloat16.
            yield f"generation {number} differs from the fold of its receipt by {np.abs(actual - expected).max():.2g}"


def list_grouped_folds(history: History) -> set[int]:
    """Return the generations that add no age. A group has only folds of different lineages that no tower has run."""
    served = {event["generation"] for event in history.events["generation_activated"]}
    grouped = set()
    for number, generation in history.generations.items():
        if 0 < generation.group_start < number:
            numbers = range(generation.group_start, number + 1)
            members = (item for key, item in history.generations.items() if key in numbers and key not in served)
            if len({item.lineage for item in members if item.kind == "learned"}) == len(numbers):
                grouped.add(number)
    return grouped


def check_staleness(history: History) -> Iterator[str]:
    accepted_ids = list_folds(history).keys() | history.group_events("delta_acknowledged", "delta_id").keys()
    admissions = history.group_events("delta_admitted", "delta_id")
    heads = history.group_events("head_learned", "node")

    def find_head(events: list[dict], time_s: float) -> int:
        return max((event["generation"] for event in events if event["time_s"] < time_s), default=0)

    chain = set(history.list_final_chain())
    numbers = chain | {event["generation"] for event in history.events["head_learned"]}
    grouped = list_grouped_folds(history)

    def count_generations(base: int, head: float) -> float:
        """Numbers that the core skipped between two generations of the final chain are not generations."""
        count = sum(base < number <= head for number in numbers) if {base, head} <= chain else head - base
        return count - sum(base < number <= head for number in grouped)

    for delta_id in sorted(accepted_ids):
        head = min((find_head(heads[event["node"]], event["time_s"]) for event in admissions[delta_id]), default=np.inf)
        if count_generations(base := get_base(history, delta_id), head) > MAX_STALENESS:
            yield f"{delta_id} has base {base} and was admitted at head {head}"
    for event in history.events["delta_refused"]:
        delta_id = event["delta_id"]
        if delta_id in accepted_ids:
            yield f"{delta_id} was refused, and also acknowledged or folded"
        head = find_head(history.events["head_learned"], event["time_s"] + CLOCK_TOLERANCE_S)
        reason = event["reason"]
        if not reason or (reason == "stale" and head - get_base(history, delta_id) <= MAX_STALENESS):
            yield f"{delta_id} has base {get_base(history, delta_id)} and was refused as {reason!r} at head {head}"
