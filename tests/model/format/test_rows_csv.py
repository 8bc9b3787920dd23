import os
from pathlib import Path

import pytest

from cellcascade.errors import InputError
from cellcascade.model.format.rows_csv import RowsFile, read_rows_csv
from cellcascade.model.schema import InputSpec, OutputSpec, Schema


def read_lines(directory, delimiter, lines, schema=None, header="a|b"):
    """Each of `lines` is a label and the values, separated by bars."""
    text = "\n".join([f"decision_type|label|{header}", *(f"handoff|{line}" for line in lines)])
    (directory / "rows.csv").write_text(text.replace("|", delimiter))
    return read_rows_csv(directory / "rows.csv", schema)


@pytest.mark.parametrize(
    ("delimiter", "values", "expected"),
    [
        (";", "20.000|0,5", [20000, 0.5]),
        (";", "20.000|1.234.567", [20000, 1234567]),
        (";", "1.234,5|1,125", [1234.5, 1.125]),
        (";", "20.000|0.5", [20, 0.5]),
        (";", "1,125|7", [1.125, 7]),
        ("\t", "1,125|0,750", [1.125, 0.75]),
        ("\t", "1,125|0.750", [1125, 0.75]),
        ("\t", "-1,5E+03|,5", [-1500, 0.5]),
        (",", "20.000|7", [20, 7]),
        (",", '"1,125"|0.5', [1125, 0.5]),
        (",", '"1,125"|"0,5"', [1.125, 0.5]),
    ],
)
def test_number_format_is_decided_once_for_the_file(tmp_path, delimiter, values, expected):
    first, second = values.split("|")
    rows = read_lines(tmp_path, delimiter, [f"0|{first}|0", f"1|0|{second}"])
    assert rows.features.diagonal().tolist() == expected


@pytest.mark.parametrize(
    ("delimiter", "values", "message"),
    [
        (";", "20.000|7", "'20.000' in column 'a' may have a decimal mark or a thousands separator"),
        (";", "20.000|1,125", "thousands separator"),
        ("\t", "1,125|7", "thousands separator"),
        ("\t", "20.000|7", "thousands separator"),
        (",", '"1,125"|7', "thousands separator"),
        (",", '-90.891|"101,57"', "'-90.891' in column 'a' may have"),
        (";", "1,125|0.5", "'1,125' in column 'a' may have"),
        (";", "0.5|0,5", "line 2: '0.5' in column 'a' needs a decimal point, but '0,5' in column 'b' a decimal comma"),
        (";", "1,2,3|0,5", "column 'a' is '1,2,3'"),
    ],
)
def test_ambiguous_or_mixed_numbers_are_refused(tmp_path, delimiter, values, message):
    with pytest.raises(InputError, match=message):
        read_lines(tmp_path, delimiter, [f"0|{values}"])


@pytest.mark.parametrize(
    ("class_names", "labels", "expected"),
    [
        ("1 2 3", "1 2 3", [0, 1, 2]),
        ("1 2 3", "1.0 3.0", [0, 2]),
        ("1 2 3", "0 1 2", [0, 1, 2]),
        ("1 0", "1 0", [0, 1]),
        ("stay move", "move 0 1,0", [1, 0, 1]),
        ("2.4 5", "2,4 5", [0, 1]),
        ("1 2 3", "1 2", None),
        ("1 2 3", "0 1 3", None),
    ],
)
def test_label_convention_is_decided_once_for_the_file(tmp_path, class_names, labels, expected):
    schema = Schema((InputSpec("features", "float32", (2,)),), (OutputSpec("handoff", tuple(class_names.split())),))
    arguments = tmp_path, ";", [f"{label}|0|0" for label in labels.split()], schema
    if expected is None:
        with pytest.raises(InputError, match="label '1' may be a class index or one of the class names"):
            read_lines(*arguments)
    else:
        assert read_lines(*arguments).labels.tolist() == expected


@pytest.mark.parametrize("delimiter", [",", "\t"])
@pytest.mark.parametrize("text", ['"101,57"', "192.168.100.200"])
def test_column_that_no_input_reads_does_not_affect_the_number_format(tmp_path, delimiter, text):
    schema = Schema((InputSpec("x", "float32", (2,), value_names=("a", "b")),), (OutputSpec("handoff", ("0", "1")),))
    rows = read_lines(tmp_path, delimiter, [f"0|-90.125|0.5|{text}"], schema, "a|b|neighbours")
    assert rows.features.tolist() == [[-90.125, 0.5]]


def test_no_two_inputs_read_the_same_column(tmp_path):
    inputs = tuple(InputSpec(name, "float32", (2,), value_names=("rsrp", "rsrq")) for name in ("serving", "neighbour"))
    schema, lines = Schema(inputs, (OutputSpec("handoff", ("0", "1")),)), ["0|1|2|3|4"]
    rows = read_lines(tmp_path, ",", lines, schema, "neighbour_rsrq|rsrp|rsrq|neighbour_rsrp")
    assert rows.features.tolist() == [[2, 3, 4, 1]]
    with pytest.raises(InputError, match="would both read column 'rsrp'; name a column neighbour_rsrp"):
        read_lines(tmp_path, ",", lines, schema, "rsrp|rsrq|rsrp2|rsrq2")


def test_pipe_can_be_parsed_twice():
    reader, writer = os.pipe()
    with open(writer, "w") as file:
        file.write("decision_type,label,a\nhandoff,1,0.5\n")
    rows_file = RowsFile(Path(f"/dev/fd/{reader}"))
    os.close(reader)
    assert rows_file.parse_features(None)[0].tolist() == rows_file.parse_rows(None).features.tolist() == [[0.5]]
