"""Writes the TFLite file of a graph whose variables are float32 matrices with one row for each request.

The numbers of operators, types and fields are those of TFLite's schema, which only grows. Importing LiteRT's generated
module for it would stall a serving process.
"""

from enum import IntEnum
from typing import Any, NamedTuple

import flatbuffers
import numpy as np
from numpy.typing import NDArray

from cellcascade.background.shared_memory import allocate_buffers
from cellcascade.model.spec import Floats

_FIELD_SLOTS = {
    "Model": {"version": 0, "operator_codes": 1, "subgraphs": 2, "buffers": 4},
    "SubGraph": {"tensors": 0, "inputs": 1, "outputs": 2, "operators": 3},
    "Tensor": {"shape": 0, "type": 1, "buffer": 2, "quantization": 4, "shape_signature": 7},
    "Quantization": {"scale": 2, "zero_point": 3},
    "Buffer": {"offset": 1, "size": 2},
    "OperatorCode": {"deprecated_builtin_code": 0, "builtin_code": 3},
    "Operator": {"opcode_index": 0, "inputs": 1, "outputs": 2, "options_type": 3, "options": 4},
    "FullyConnectedOptions": {"asymmetric_quantize_inputs": 3},
    "SoftmaxOptions": {"beta": 0},
    "ConcatenationOptions": {"axis": 0},
    "ReducerOptions": {"keep_dims": 0},
    "LeakyReluOptions": {"alpha": 0},
    "GeluOptions": {"approximate": 0},
}
_SCALAR_WRITERS: dict[type, Any] = {
    kind: getattr(flatbuffers.Builder, f"Prepend{np.dtype(kind).name.capitalize()}Slot")
    for kind in (np.bool_, np.int8, np.uint8, np.int32, np.uint32, np.uint64, np.float32)
}
_TENSOR_TYPES = {np.float32: 0, np.int32: 2, np.int8: 9}
_SCHEMA_VERSION, _MAX_DEPRECATED_CODE = 3, 127
_ALIGNMENT_BYTES = 64
"""Also the padding after each constant, beyond whose end the kernels may read."""
_MAX_TABLE_BYTES = 256


class Operator(IntEnum):
    ADD = 0
    CONCATENATION = 2
    FULLY_CONNECTED = 9
    LOGISTIC = 14
    MUL = 18
    RELU = 19
    SOFTMAX = 25
    TANH = 28
    PAD = 34
    MEAN = 40
    SUB = 41
    DIV = 42
    MAXIMUM = 55
    MINIMUM = 57
    SLICE = 65
    LOG = 73
    SQRT = 75
    RSQRT = 76
    SQUARE = 92
    LEAKY_RELU = 98
    ABS = 101
    GELU = 150


_OPTIONS = {
    Operator.FULLY_CONNECTED: ("FullyConnectedOptions", 8),
    Operator.SOFTMAX: ("SoftmaxOptions", 9),
    Operator.CONCATENATION: ("ConcatenationOptions", 10),
    Operator.MEAN: ("ReducerOptions", 27),
    Operator.LEAKY_RELU: ("LeakyReluOptions", 75),
    Operator.GELU: ("GeluOptions", 116),
}


class Variable(NamedTuple):
    tensor_index: int
    width: int


class QuantizedMatrix(NamedTuple):
    codes: NDArray[np.int8]
    """Outputs by inputs."""
    scales: Floats


Operand = Variable | QuantizedMatrix | NDArray[Any]


class LiteRtFile(NamedTuple):
    data: NDArray[np.uint8]
    matrix_offset: int
    """The data from here on are int8 matrices, which LiteRT reads only while it loads the file."""


class FileBuilder:
    def __init__(self, feature_count: int) -> None:
        self._builder = flatbuffers.Builder()
        self._tensors: list[int] = []
        self._variable_tables: dict[int, int] = {}
        """By width. Sharing them saves a fifth of the time of a conversion."""
        self._operators: list[int] = []
        self._operator_indices: dict[Operator, int] = {}
        self._constants: list[NDArray[Any]] = []
        self.features = self._add_variable(feature_count)

    def add_operator(self, operator: Operator, *operands: Operand, width: int = 0, **options: np.generic) -> Variable:
        """Return the result, which by default is as wide as the widest variable among `operands`."""
        inputs = [item.tensor_index if isinstance(item, Variable) else self._add_constant(item) for item in operands]
        result = self._add_variable(width or max(item.width for item in operands if isinstance(item, Variable)))
        fields: dict[str, Any] = {"inputs": np.array(inputs, np.int32), "outputs": np.array(result[:1], np.int32)}
        if options:
            name, options_type = _OPTIONS[operator]
            fields.update(options_type=np.uint8(options_type), options=self._add_table(name, **options))
        index = self._operator_indices.setdefault(operator, len(self._operator_indices))
        self._operators.append(self._add_table("Operator", opcode_index=np.uint32(index), **fields))
        return result

    def build_file(self, logits: Variable) -> LiteRtFile:
        """The constants follow the flatbuffer, so that their size is unlimited and no copy holds the GIL."""
        builder, constants = self._builder, self._constants
        table_count = len(self._tensors) + len(self._operators) + len(Operator)
        offsets, max_header_bytes = {}, _align_size(builder.Offset() + _MAX_TABLE_BYTES * table_count)
        end = max_header_bytes
        indices = sorted(range(len(constants)), key=lambda index: constants[index].dtype == np.int8)
        for index in indices:
            offsets[index], end = end, _align_size(end + constants[index].nbytes) + _ALIGNMENT_BYTES
        buffers = [self._add_table("Buffer")]  # Variables refer to the first.
        for index, array in enumerate(constants):
            buffers.append(self._add_table("Buffer", offset=np.uint64(offsets[index]), size=np.uint64(array.nbytes)))
        inputs, outputs = (np.array([item.tensor_index], np.int32) for item in (self.features, logits))
        graph = self._add_table(
            "SubGraph", tensors=self._tensors, inputs=inputs, outputs=outputs, operators=self._operators
        )
        codes = [
            self._add_table(
                "OperatorCode",
                deprecated_builtin_code=np.int8(min(operator, _MAX_DEPRECATED_CODE)),
                builtin_code=np.int32(operator),
            )
            for operator in self._operator_indices
        ]
        version = np.uint32(_SCHEMA_VERSION)
        root = self._add_table("Model", version=version, operator_codes=codes, subgraphs=[graph], buffers=buffers)
        builder.Finish(root, b"TFL3")
        (data,), header = allocate_buffers([end]), np.frombuffer(builder.Output(), np.uint8)
        assert len(header) <= max_header_bytes
        data[: len(header)] = header
        for index, array in enumerate(constants):
            _copy_array(array, np.ndarray(array.shape, array.dtype, data, offsets[index]))
        return LiteRtFile(data, min((offsets[i] for i in indices if constants[i].dtype == np.int8), default=end))

    def _add_variable(self, width: int) -> Variable:
        if width not in self._variable_tables:
            shape, signature = np.array([[1, width], [-1, width]], np.int32)
            self._variable_tables[width] = self._add_table("Tensor", shape=shape, shape_signature=signature)
        self._tensors.append(self._variable_tables[width])
        return Variable(len(self._tensors) - 1, width)

    def _add_constant(self, array: QuantizedMatrix | NDArray[Any]) -> int:
        fields: dict[str, Any] = {}
        if isinstance(array, QuantizedMatrix):
            array, scales = array
            zero_points = np.zeros(len(scales), np.int64)
            fields["quantization"] = self._add_table("Quantization", scale=scales, zero_point=zero_points)
        self._constants.append(array)
        fields.update(type=np.int8(_TENSOR_TYPES[array.dtype.type]), buffer=np.uint32(len(self._constants)))
        self._tensors.append(self._add_table("Tensor", shape=np.array(array.shape, np.int32), **fields))
        return len(self._tensors) - 1

    def _add_table(self, name: str, **fields: Any) -> int:
        """Return the table's offset. A field is a NumPy scalar or vector, the offset of a table, or a list of those."""
        builder, slots = self._builder, _FIELD_SLOTS[name]
        for key, value in fields.items():
            if isinstance(value, np.ndarray):
                fields[key] = builder.CreateNumpyVector(value)
            elif isinstance(value, list):
                builder.StartVector(4, len(value), 4)
                for offset in reversed(value):
                    builder.PrependUOffsetTRelative(offset)
                fields[key] = builder.EndVector()
        builder.StartObject(max(slots.values()) + 1)
        for key, value in fields.items():
            if isinstance(value, np.generic):
                _SCALAR_WRITERS[type(value)](builder, slots[key], value.item(), 0)
            else:
                builder.PrependUOffsetTRelativeSlot(slots[key], value, 0)
        return int(builder.EndObject())


def _copy_array(source: NDArray[Any], target: NDArray[Any]) -> None:
    """Transposing a large matrix is several times faster in blocks that fit the CPU cache."""
    block_size = source.shape[-1] if source.flags.c_contiguous else _ALIGNMENT_BYTES
    for start in range(0, source.shape[-1], block_size):
        target[..., start : start + block_size] = source[..., start : start + block_size]


def _align_size(size_bytes: int) -> int:
    return size_bytes + -size_bytes % _ALIGNMENT_BYTES
