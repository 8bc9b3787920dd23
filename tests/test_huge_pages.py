import subprocess
import sys


def test_disabling_huge_pages_takes_effect_in_the_kernel():
    program = "import cellcascade.node.process as p; p.disable_huge_pages(); print(open('/proc/self/status').read())"
    assert "THP_enabled:\t0" in subprocess.check_output([sys.executable, "-c", program], text=True)
