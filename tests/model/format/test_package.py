from random import Random

import numpy as np
import onnx
import pytest

from cellcascade.core.release.packing import pack_model
from cellcascade.errors import InputError
from cellcascade.lab.workload.lookup_table import add_lookup_table
from cellcascade.model.format.grid import round_model
from cellcascade.model.format.package import RECORD_SIZE, decode_record, encode_package
from cellcascade.model.format.tensors import TENSOR_DTYPES, build_model, collect_blobs, replace_spec, replace_tensors
from cellcascade.model.onnx.float16_emulation import emulate_float16
from cellcascade.model.onnx.mlp_graph import GraphBuilder
from cellcascade.model.onnx.quantization import quantize_weight
from cellcascade.model.onnx.weight_grids import find_weight_grids
from cellcascade.model.serving.runtime import build_graph, compute_all_logits
from tests.model.reduced_models import HEADS, create_reduced_model, tune_model

ROWS = np.random.default_rng(0).standard_normal((64, 4), np.float32)


def split_records(package):
    while package:
        end = RECORD_SIZE.size + RECORD_SIZE.unpack_from(package)[0]
        yield package[RECORD_SIZE.size : end]
        package = package[end:]


def check_round_trip(model, grids, base=None):
    package, held = encode_package(model, grids, base), collect_blobs(base) if base else {}
    refs = model.spec.list_blobs()
    contents = held | dict(decode_record(data, refs, held.__getitem__) for data in split_records(package))
    expected = collect_blobs(model)
    assert [bytes(contents[ref]) for ref in refs] == [bytes(expected[ref]) for ref in refs]
    return len(package)


def build_shared_weight_model(add_nodes, weight=None):
    generator, builder = np.random.default_rng(0), GraphBuilder()
    builder.add_tensor("weight", generator.standard_normal((256, 256), np.float32) if weight is None else weight)
    hidden = builder.add_node("MatMul", "cellcascade/features", generator.standard_normal((4, 256), np.float32))
    builder.add_node("MatMul", add_nodes(builder, hidden), generator.standard_normal((256, 2), np.float32))
    graph = builder.build_graph("test", 4, 2).SerializeToString()
    return replace_spec(build_model("onnx", 4, HEADS, builder.tensors, ["weight"], graph), precision="int8")


@pytest.mark.parametrize("is_transposed", [False, True])
def test_rounding_keeps_every_served_value_and_is_idempotent(is_transposed):
    generator = np.random.default_rng(1)
    weight = np.ldexp(generator.standard_normal((256, 256), np.float32), generator.integers(-90, 20, 256))
    weight[:, :2], weight[::7, 9], weight[3, 10] = [0, 1], 0, 1e9
    model = build_shared_weight_model(
        lambda builder, hidden: builder.add_node("Gemm", hidden, "weight", transB=int(is_transposed)),
        weight.T.copy() if is_transposed else weight,
    )
    rounded = round_model(model, grids := find_weight_grids(model))
    assert list(grids) == ["weight"] and rounded.spec != model.spec
    codes = [quantize_weight(item.tensors["weight"], is_transposed) for item in (model, rounded)]
    assert all(map(np.array_equal, *codes))
    assert np.array_equal(compute_all_logits(rounded, ROWS), compute_all_logits(model, ROWS))
    assert not rounded.tensors["weight"][model.tensors["weight"] == 0].any()
    assert round_model(rounded, find_weight_grids(rounded)).spec == rounded.spec
    check_round_trip(rounded, grids)


def test_float16_rounding_keeps_the_served_weights():
    model = create_reduced_model(precision="float16")
    rounded = round_model(model, grids := find_weight_grids(model))
    assert len(grids) == 2 and rounded.spec != model.spec
    expected, actual = (emulate_float16(*build_graph(item))[1] for item in (model, rounded))
    assert expected.keys() == actual.keys() and all(np.array_equal(expected[key], actual[key]) for key in expected)
    assert round_model(rounded, find_weight_grids(rounded)).spec == rounded.spec
    assert check_round_trip(rounded, grids) < 0.45 * model.spec.size_bytes
    tuned = tune_model(rounded)
    assert check_round_trip(round_model(tuned, grids := find_weight_grids(tuned)), grids, rounded)


def test_an_update_below_half_a_step_changes_its_share_of_the_served_weights():
    model = create_reduced_model()
    weight = round_model(model, find_weight_grids(model)).tensors["layer1.weight"]
    codes, scales = quantize_weight(weight, False)
    updated = weight + 0.1 * scales * (np.abs(codes.T) < 126)
    assert 0.09 < (quantize_weight(updated, False)[0] != codes).mean() < 0.11


def add_subgraph_reader(builder, hidden):
    output = onnx.helper.make_tensor_value_info("copy", onnx.TensorProto.FLOAT, None)
    branch = onnx.helper.make_graph([onnx.helper.make_node("Identity", ["weight"], ["copy"])], "branch", [], [output])
    return builder.add_node(
        "MatMul", hidden, builder.add_node("If", np.array(1), then_branch=branch, else_branch=branch)
    )


@pytest.mark.parametrize(
    "add_reader",
    [
        lambda builder, hidden: builder.add_node("Add", hidden, builder.add_node("ReduceMean", "weight")),
        lambda builder, hidden: builder.add_node("Gemm", hidden, "weight", transB=1),
        lambda builder, hidden: builder.add_node("Gemm", hidden, "weight", alpha=2.0),
        add_subgraph_reader,
    ],
)
def test_a_weight_that_is_also_served_in_another_form_has_no_grid(add_reader):
    model = build_shared_weight_model(
        lambda builder, hidden: add_reader(builder, builder.add_node("MatMul", hidden, "weight"))
    )
    assert find_weight_grids(model) == {}


@pytest.mark.parametrize("value", [np.inf, np.nan, np.finfo(np.float32).max])
def test_a_matrix_with_an_extreme_weight_has_no_grid(value):
    model = create_reduced_model()
    weight = model.tensors["layer1.weight"].copy()
    weight[0, 0] = value
    assert list(find_weight_grids(replace_tensors(model, {"layer1.weight": weight}))) == ["layer2.weight"]


def test_arbitrary_bits_of_every_dtype_are_reproduced():
    def create_model(seed):
        arrays = {name: np.frombuffer(Random(f"{seed}{name}").randbytes(2_400_000), name) for name in TENSOR_DTYPES}
        return build_model(
            "onnx", 4, HEADS, arrays | {"scalar": np.float32(seed), "copy": arrays["int8"]}, [], b"graph"
        )

    check_round_trip(create_model(0), {})
    check_round_trip(create_model(0), {}, create_model(1))


def test_a_difference_is_smaller_than_the_grid_which_is_a_quarter_of_the_model():
    base = create_reduced_model(widths=(4, 600, 600))  # The matrix has two slices.
    rounded = round_model(model := tune_model(base), grids := find_weight_grids(model))
    assert check_round_trip(model, {}) < 0.86 * model.spec.size_bytes
    assert check_round_trip(rounded, grids) < 0.26 * model.spec.size_bytes
    assert check_round_trip(rounded, grids, base) < 0.13 * model.spec.size_bytes


def test_the_lookup_table_of_scenarios_gets_no_package():
    model = add_lookup_table(create_reduced_model(precision="float32", widths=(4, 4)), 4 * 10**6, True, seed=0)
    assert pack_model(model, {}, None).packages == {}


def test_a_damaged_record_raises_only_input_errors():
    base = create_reduced_model()
    rounded = round_model(model := tune_model(base), grids := find_weight_grids(model))
    records, random, held = list(split_records(encode_package(rounded, grids, base))), Random(0), collect_blobs(base)
    error_count = 0
    for _ in range(500):
        data = bytearray(random.choice(records))
        data[random.randrange(min(len(data), random.choice([100, 1400])))] = random.randrange(256)
        try:
            with np.errstate(all="ignore"):
                decode_record(bytes(data), rounded.spec.list_blobs(), lambda ref: held.get(ref, memoryview(b"other")))
        except InputError:
            error_count += 1
    assert error_count > 100
