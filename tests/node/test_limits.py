import os

from cellcascade.node.limits import count_cores, measure_available_bytes


def test_quota_of_an_ancestor_group_limits_the_core_count(tmp_path):
    (tmp_path / "cgroup").write_text("0::/slice/unit\n")
    (tmp_path / "slice/unit").mkdir(parents=True)
    (tmp_path / "slice/unit/cpu.max").write_text("max 100000\n")
    assert count_cores(tmp_path / "cgroup", tmp_path) == len(os.sched_getaffinity(0))
    (tmp_path / "slice/cpu.max").write_text("50000 100000\n")
    assert count_cores(tmp_path / "cgroup", tmp_path) == 0.5


def test_cgroup_v1_quota_limits_the_core_count(tmp_path):
    (tmp_path / "cgroup").write_text("2:memory:/hub\n1:cpu,cpuacct:/hub\n0::/\n")
    for directory, quota_us in [(tmp_path / "cpu,cpuacct", -1), (tmp_path / "cpu,cpuacct/hub", 2500)]:
        directory.mkdir()
        (directory / "cpu.cfs_quota_us").write_text(f"{quota_us}\n")
        (directory / "cpu.cfs_period_us").write_text("10000\n")
    assert count_cores(tmp_path / "cgroup", tmp_path) == 0.25


def test_cached_files_count_as_available_below_a_memory_limit(tmp_path):
    (tmp_path / "cgroup").write_text("0::/hub\n")
    (tmp_path / "hub").mkdir()
    for directory, limit in ((tmp_path, "1000\n"), (tmp_path / "hub", "max\n")):
        for name, text in {
            "max": limit,
            "current": "900\n",
            "stat": "file 70\ninactive_file 20\nactive_file 3",
        }.items():
            (directory / f"memory.{name}").write_text(text)
    assert measure_available_bytes(tmp_path / "cgroup", tmp_path) == 123


def test_throttling_limit_counts_as_a_memory_limit(tmp_path):
    (tmp_path / "cgroup").write_text("0::/\n")
    for name, text in {"max": "2000\n", "high": "1000\n", "current": "900\n", "stat": ""}.items():
        (tmp_path / f"memory.{name}").write_text(text)
    assert measure_available_bytes(tmp_path / "cgroup", tmp_path) == 100


def test_kernel_without_cgroups_has_no_quota(tmp_path):
    assert count_cores(tmp_path / "missing", tmp_path) == len(os.sched_getaffinity(0))
