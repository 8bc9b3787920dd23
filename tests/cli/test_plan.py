import pytest

from cellcascade.cli.deployment import initialize_deployment
from cellcascade.cli.plan import show_plan


@pytest.mark.parametrize(("hub_model_mb", "needs_gpu"), [(2000, True), (10, False)])
def test_first_line_says_that_gpu_figures_are_computed(tmp_path, capsys, hub_model_mb, needs_gpu):
    initialize_deployment(output=tmp_path / "deployment")
    path = tmp_path / "deployment" / "fleet.toml"
    path.write_text(path.read_text().replace("hub_model_mb = 2000.0", f"hub_model_mb = {hub_model_mb}"))
    capsys.readouterr()

    show_plan(path)

    assert ("figures are computed" in capsys.readouterr().out.splitlines()[0]) == needs_gpu
