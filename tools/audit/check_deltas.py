"""Checks of the deltas. Each yields one message per violation."""

import hashlib
import itertools
from collections import defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np
from history import CLOCK_TOLERANCE_S, History

BLOCK_SIZE = 128
MAX_STALENESS = 3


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


def check_receipts(history: History) -> Iterator[str]:
    """A delta is in a generation that the core has kept or got back. Only a skip of numbers permits a refold."""
    folds, generations = list_folds(history), history.generations
    bases = {item.tower.sha256: item.tower.base_sha256 for item in generations.values() if item.receipt["entries"]}

    def list_ancestors(number: int) -> set[str]:
        hashes, sha256 = set(), generations[number].tower.sha256
        while sha256 in bases and sha256 not in hashes:
            hashes.add(sha256)
            sha256 = bases[sha256]
        return hashes

    kept = {*history.list_final_chain(), *history.group_events("generation_adopted", "generation")} & generations.keys()
    kept_hashes = set().union(*map(list_ancestors, kept))
    for delta_id in sorted(folds.keys() | history.group_events("delta_acknowledged", "delta_id").keys()):
        is_repeated = any(
            all(map(generations.__contains__, range(first, last)))
            or generations[first].tower.sha256 in list_ancestors(last) - {generations[last].tower.sha256}
            for first, last in itertools.combinations(folds[delta_id], 2)
        )
        if is_repeated or not any(generations[number].tower.sha256 in kept_hashes for number in folds[delta_id]):
            yield f"{delta_id} is folded into the generations {folds[delta_id]}"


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
    models = {generation.tower.sha256: generation.tower for generation in history.generations.values()}
    for number, generation in history.generations.items():
        if not (entries := generation.receipt["entries"]):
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


def check_staleness(history: History) -> Iterator[str]:
    accepted_ids = list_folds(history).keys() | history.group_events("delta_acknowledged", "delta_id").keys()
    admissions = history.group_events("delta_admitted", "delta_id")
    heads = history.group_events("head_learned", "node")

    def find_head(events: list[dict], time_s: float) -> int:
        return max((event["generation"] for event in events if event["time_s"] < time_s), default=0)

    for delta_id in sorted(accepted_ids):
        head = min((find_head(heads[event["node"]], event["time_s"]) for event in admissions[delta_id]), default=np.inf)
        if head - (base := get_base(history, delta_id)) > MAX_STALENESS:
            yield f"{delta_id} has base {base} and was admitted at head {head}"
    for event in history.events["delta_refused"]:
        delta_id = event["delta_id"]
        if delta_id in accepted_ids:
            yield f"{delta_id} was refused, and also acknowledged or folded"
        head = find_head(history.events["head_learned"], event["time_s"] + CLOCK_TOLERANCE_S)
        reason = event["reason"]
        if not reason or (reason == "stale" and head - get_base(history, delta_id) <= MAX_STALENESS):
            yield f"{delta_id} has base {get_base(history, delta_id)} and was refused as {reason!r} at head {head}"
