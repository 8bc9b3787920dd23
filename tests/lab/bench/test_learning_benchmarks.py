import json

from cellcascade.cli.bench_learning import run_merge_bench, run_sync_bench


def test_production_codec_retains_the_gain_of_uncompressed_averaging(capsys):
    run_sync_bench(towers=3, seeds=1, as_json=True)
    result = json.loads(capsys.readouterr().out)
    assert result["accuracy_12"] > result["accuracy_0"] + 0.1
    assert result["gain_retained_4"] >= 0.9
    assert result["gain_retained_12"] >= 0.97
    del result["simulator"]["uncompressed"]
    assert all(min(codec["patch_ratio"], codec["delta_ratio"]) >= 20 for codec in result["simulator"].values())


def test_merge_benchmark_runs_without_flower(capsys):
    run_merge_bench(deltas=5, parameters=100_000, repeats=1, as_json=True)
    result = json.loads(capsys.readouterr().out)
    assert (result["delta_count"], len(result["seconds_by_run"]), result["peer_ratio"]) == (5, 1, None)
