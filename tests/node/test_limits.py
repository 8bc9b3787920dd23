import os

from cellcascade.node.limits import count_cores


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
