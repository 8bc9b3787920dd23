import hashlib
import os
import platform
import struct
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from cellcascade.config.learning import MAX_CLIP_NORM, LearningSettings
from cellcascade.delta.codec import BLOCK_SIZE, count_blocks, encode_coefficients, encode_update, iterate_chunks
from cellcascade.delta.content import build_delta_content
from cellcascade.delta.fixed_point import FixedPointSum, parse_sum
from cellcascade.delta.fold import fold_sum, recompute_tower_patch
from cellcascade.delta.merge import BatchBuilder, BatchSum, SampleSet, compute_weight
from cellcascade.delta.records import Delta, DeltaContent, Receipt
from cellcascade.errors import InputError
from cellcascade.model.serving.mlp import create_mlp
from tests.delta.test_codec import decode_update
from tests.model.synthetic import HEADS, draw_rows, encode_delta

SPEC = create_mlp((8, 180, 180), HEADS, seed=0).spec
SETTINGS = LearningSettings()


def create_content(seed, norm=1.0, row_count=4096, lineage=1):
    update = np.random.default_rng(seed).standard_normal(SPEC.parameter_count, np.float32)
    return build_delta_content(1, lineage, update * (norm / np.linalg.norm(update)), row_count, draw_rows(2, seed))


def build_batch(contents_by_sequence, settings=SETTINGS):
    builder = BatchBuilder(1, "hub-1", settings)
    for sequence, content in contents_by_sequence:
        builder.add_delta(encode_delta(content, sequence), ("a", "b"), staleness=0)
    return builder.build_batch()


def sum_batches(batches):
    batch_sum = BatchSum(SPEC, 1)
    for batch in batches:
        batch_sum.add_batch(batch)
    return batch_sum


def compute_folded_update(contents, settings=SETTINGS):
    total = sum_batches([build_batch(enumerate(contents), settings)]).total
    return decode_update(fold_sum(total, 1.0), SPEC.parameter_count)


CONTENTS = [create_content(seed, norm=10.0 ** (seed - 4), row_count=700 * seed + 1) for seed in range(7)]


@given(st.permutations(list(enumerate(CONTENTS))), st.integers(0, 7))
def test_any_merge_tree_gives_the_patch_that_the_raw_deltas_give(shuffled, split_index):
    batch_sum = sum_batches([build_batch(shuffled[:split_index]), build_batch(shuffled[split_index:])])
    entries = sorted(batch_sum.entries, key=lambda entry: entry.id)
    deltas = [Delta(entry.id, CONTENTS[entry.id.sequence]) for entry in entries]
    assert fold_sum(batch_sum.total, 0.5) == recompute_tower_patch(SPEC, Receipt(entries, 0.5), deltas)


def test_sum_with_mixed_value_sizes_is_added_exactly():
    chunk_size = next(iterate_chunks(1 << 20)).stop * BLOCK_SIZE
    scales = np.repeat(np.float32([1e-3, 1e-3, 0, 0, 1e-5, 1e-3, 1e-3]), chunk_size)[:-1000]
    update = encode_update(np.random.default_rng(0).standard_normal(len(scales), np.float32) * scales)
    (entry,) = build_batch([(0, create_content(0))]).entries
    hub_sum, core_sum = FixedPointSum(len(scales)), FixedPointSum(len(scales))
    hub_sum.add_update(update, entry)
    core_sum.add_parsed_sum(parse_sum(data := hub_sum.encode_sum(), core_sum.parameter_count, [entry]))
    assert len(data) == 7 + (4 + 4 + 1 + 1 + 2 + 4 + 4) * chunk_size - 4 * 7 * BLOCK_SIZE
    assert core_sum.encode_sum() == data


def test_sum_stays_exact_beyond_the_range_of_int32():
    signs = np.zeros((count_blocks(SPEC.parameter_count), BLOCK_SIZE), np.float32)
    signs[0] = 1
    content = msgspec.structs.replace(create_content(0), update=encode_coefficients(SPEC.parameter_count, [signs]))
    batch = build_batch([(0, content)])
    single, repeated = (sum_batches([batch] * count).total for count in (1, 64))
    assert (single.encode_sum()[0], repeated.encode_sum()[0]) == (4, 8)
    assert fold_sum(repeated, 1.0) == fold_sum(single, 1.0)


def test_missing_or_repeated_delta_changes_the_patch():
    contents = [create_content(seed) for seed in range(40)] + [create_content(40, row_count=1)]
    expected = compute_folded_update(contents)
    assert (compute_folded_update(contents[:-1]) != expected).any()
    assert (compute_folded_update([*contents, contents[-1]]) != expected).any()


def test_deltas_count_in_proportion_to_their_rows():
    heavy, light = create_content(0, norm=1, row_count=3072), create_content(0, norm=-1, row_count=1024)
    expected = 0.5 * decode_update(heavy.update, SPEC.parameter_count)
    np.testing.assert_allclose(compute_folded_update([heavy, light]), expected, rtol=0.01)


@pytest.mark.parametrize("clip_norm", [0.5, MAX_CLIP_NORM])
def test_extreme_deltas_are_clipped_without_overflow(clip_norm):
    update = np.zeros(SPEC.parameter_count, np.float32)
    update[5] = -1e8
    contents = [build_delta_content(1, 1, update, 10**12, draw_rows(1))] * 50
    folded = compute_folded_update(contents, LearningSettings(clip_norm=clip_norm))
    np.testing.assert_allclose(folded, update * (clip_norm / 1e8), rtol=0.01)


def test_weight_falls_with_staleness_and_stays_positive():
    assert [compute_weight(4096, staleness, SETTINGS) for staleness in (-1, 0, 1, 3, 10**6)] == [256, 256, 128, 64, 1]


def test_invalid_batch_leaves_the_sum_unchanged():
    batch = build_batch(enumerate(CONTENTS))
    batch_sum = sum_batches([batch])
    expected = fold_sum(batch_sum.total, 1.0)
    changes = [
        {"total": batch.total[:-1]},
        {"total": batch.total + b"\0"},
        {"total": b"\x03" + batch.total[1:]},
        {"sample": b"\xc1"},
        {"entries": []},
        {"entries": [msgspec.structs.replace(batch.entries[0], weight=10**9)]},
        {"entries": [msgspec.structs.replace(batch.entries[0], clip_norm=float("nan"))]},
    ]
    for change in changes:
        with pytest.raises(InputError):
            batch_sum.add_batch(msgspec.structs.replace(batch, **change))
    assert (fold_sum(batch_sum.total, 1.0), batch_sum.entries) == (expected, batch.entries)


def test_batch_of_another_lineage_is_refused():
    builder = BatchBuilder(7, "hub-1", SETTINGS)
    builder.add_delta(encode_delta(create_content(0, lineage=7), 0), ("a", "b"), staleness=0)
    with pytest.raises(InputError, match="lineage 7; expected 1"):
        sum_batches([builder.build_batch()])


def test_sample_set_is_bounded_and_covers_the_whole_stream():
    sample_set = SampleSet(capacity_bytes=10)
    for index in range(1, 256):
        sample_set.add_sample(bytes([index]))
    assert list(b"".join(sample_set.samples)) == [32, 64, 96, 128, 160, 192, 224]


def hash_reference_fold():
    block_count = count_blocks(SPEC.parameter_count)
    contents = []
    for index in range(20):
        random_bytes = hashlib.shake_128(bytes([index])).digest(17 * block_count)
        magnitudes = b"".join(bytes([value, 0x38 + index % 4]) for value in random_bytes[:block_count])
        update = struct.pack("<II", 1, SPEC.parameter_count) + magnitudes + random_bytes[block_count:]
        contents.append(DeltaContent(1, 1, 200 * index + 1, update, b""))
    settings = LearningSettings(clip_norm=4.0, max_outcome_rows=4096)
    return hashlib.sha256(compute_folded_update(contents, settings).tobytes()).hexdigest()[:16]


@pytest.mark.parametrize("has_simd", [True, False])
def test_merge_fold_and_patch_give_the_pinned_bits_with_any_instruction_set(has_simd):
    environment = dict(os.environ)
    if not has_simd:
        if platform.machine() != "x86_64":
            pytest.skip("the instruction sets are named for x86-64")
        environment |= {
            "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL AVX512_SPR",
            "OPENBLAS_CORETYPE": "Nehalem",
        }
    program = "from tests.delta.test_merge import hash_reference_fold; print(hash_reference_fold())"
    output = subprocess.check_output([sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[2])
    assert output.strip() == b"244e8f69ba6b47bb"
