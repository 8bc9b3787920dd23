import os
from datetime import date
from pathlib import Path

import numpy as np
import pytest

from cellcascade.admin.training_data.trace_reader import read_trace
from cellcascade.admin.training_data.traces import TraceWorkload, label_traces
from cellcascade.errors import InputError
from cellcascade.model.spec import DecisionType

HEADER = "Timestamp,Speed,NetworkMode,RSRP,RSRQ,SNR,CQI,RSSI,DL_bitrate,UL_bitrate,State,RAWCELLID,NRxRSRP,NRxRSRQ"


def format_row(second, day=1, rsrp=-90, snr=5, cell=7):
    return f"2024.03.{day:02}_10.00.{second:02},30,LTE,{rsrp},-12,{snr},9,-,100,5,D,{cell},-51,2147483647"


def write_trace(path, rows):
    path.write_text("\n".join([HEADER, *rows]))
    return path


def get_labels(rows, decision_type):
    return rows.labels[rows.decision_types == decision_type].tolist()


def test_resampling_keeps_the_last_row_of_a_second_and_fills_two_seconds(tmp_path):
    rows = [format_row(5, rsrp=-70), format_row(0, rsrp=-91), format_row(0, rsrp=-92), format_row(6, rsrp=-200)]
    columns = read_trace(write_trace(tmp_path / "a.csv", rows)).columns
    np.testing.assert_array_equal(columns["RSRP"], [-92, -92, -92, np.nan, np.nan, -70, np.nan])
    assert np.isnan(columns["NRxRSRP"]).all() and np.isnan(columns["NRxRSRQ"]).all()


def test_labels_cover_the_next_five_seconds(tmp_path):
    rows = [format_row(second, cell=7 + (second >= 7), snr=5 if second < 7 else -5) for second in range(14)]
    labelled = label_traces([read_trace(write_trace(tmp_path / "a.csv", rows))])
    assert get_labels(labelled, DecisionType.HANDOFF) == [0, 0, 1, 1, 1, 1, 1, 0, 0]
    assert get_labels(labelled, DecisionType.INTERFERENCE) == [0, 0, 0, 0, 1, 1, 1, 1, 1]


def test_features_do_not_depend_on_later_measurements(tmp_path):
    def compute_features(later_value):
        rows = [format_row(second, rsrp=-80 - second) for second in range(20)]
        rows += [format_row(second, rsrp=-later_value, cell=later_value) for second in range(20, 30)]
        return label_traces([read_trace(write_trace(tmp_path / "a.csv", rows))]).features

    first, second = compute_features(60), compute_features(110)
    np.testing.assert_array_equal(first[:20], second[:20])
    assert not np.array_equal(first[20], second[20])


def test_evaluation_days_are_not_trained_on(tmp_path):
    for day in (1, 2, 3):
        write_trace(tmp_path / f"{day}.csv", [format_row(second, day, rsrp=-80 - day) for second in range(20)])
    workload = TraceWorkload(tmp_path)
    training, evaluation = workload.draw_training_rows(1000, 0), workload.draw_evaluation_rows(1000, 0)
    assert workload.evaluation_days == {date(2024, 3, 3)}
    assert (training.features.shape, evaluation.features.shape) == ((60, 32), (1000, 32))
    assert set(training.features[:, 0]).isdisjoint(evaluation.features[:, 0])


def test_spreadsheet_export_gives_the_same_trace(tmp_path):
    original = write_trace(tmp_path / "a.csv", [format_row(second) for second in range(3)])
    exported = tmp_path / "b.csv"
    exported.write_text("\ufeffDrive test\r\n" + original.read_text().replace(",", ";").replace("\n", "\r\n\r\n"))
    np.testing.assert_equal(read_trace(exported).columns, read_trace(original).columns)


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (format_row(0, rsrp="weak"), "line 2: RSRP is 'weak'"),
        (format_row(0).replace("2024.03.01", "01/03/2024"), "line 2: Timestamp"),
        (format_row(0)[:30], "line 2: expected 14 fields"),
        ("", "has no rows"),
    ],
)
def test_invalid_trace_is_rejected_with_its_cause(tmp_path, row, message):
    with pytest.raises(InputError, match=message):
        read_trace(write_trace(tmp_path / "a.csv", [row]))


@pytest.mark.skipif("CELLCASCADE_TRACES" not in os.environ, reason="CELLCASCADE_TRACES is not set")
def test_recorded_traces_give_finite_rows_of_both_labels():
    rows = TraceWorkload(Path(os.environ["CELLCASCADE_TRACES"])).draw_evaluation_rows(20_000, 0)
    assert np.isfinite(rows.features).all()
    for decision_type in DecisionType:
        assert 0.03 < np.mean(get_labels(rows, decision_type)) < 0.3


def test_recorder_logs_give_the_same_rows_as_csv_traces(tmp_path):
    header = (
        "Timestamp Speed Node CellID NetworkTech NetworkMode Level Qual SNR CQI LTERSSI DL_bitrate UL_bitrate State"
    )
    for name in ("csv", "logs"):
        (tmp_path / name).mkdir()
    (tmp_path / "logs" / "day_ping.txt").write_text("Timestamp\tPINGAVG\n")
    for day in (1, 2):
        rows = [format_row(second, day, rsrp=-80 - second, cell=1 + second // 9) for second in range(20)]
        write_trace(tmp_path / "csv" / f"{day}.csv", rows)
        rows = [
            f"2024.03.0{day}_10.00.{second:02} 30 {43035 + second // 9} 0 4G LTE {-80 - second} -12 5 9 - 100 5 D"
            for second in range(20)
        ]
        (tmp_path / "logs" / f"{day}.txt").write_text("\n".join([header, *rows]).replace(" ", "\t"))
    expected, actual = (TraceWorkload(tmp_path / name).draw_training_rows(99, seed=0) for name in ("csv", "logs"))
    assert 1 in get_labels(actual, DecisionType.HANDOFF)
    np.testing.assert_equal(vars(actual), vars(expected))
