"""Copies ONNX Runtime into a directory, changed so that it selects the kernels of a CPU with only AVX2.

With that directory in PYTHONPATH, a machine with VNNI runs the int8 code of one without. ONNX Runtime has no such
option: MLAS reads CPUID itself. The copy differs in the masks of three tests of the result, which become zero.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

import onnxruntime

# Each is (preceding code, mask, following code), in the x86-64 wheel of version 1.32.0.
FEATURE_TESTS = {
    "AVX-VNNI": ("0f a2 a8", "10", "74 38"),
    "AVX-512": ("41 f7 c2", "00 00 01 00", "74 0e"),
    "AVX-VNNI-INT8": ("00 00 f6 c2", "10", "74 43"),
}
CHECK = "from cellcascade.model.onnx.quantization import _has_saturating_kernel as test; raise SystemExit(not test())"


def copy_runtime(output_directory: Path) -> None:
    package = output_directory / "onnxruntime"
    shutil.copytree(Path(onnxruntime.__file__).parent, package, dirs_exist_ok=True)
    (library_path,) = package.glob("capi/onnxruntime_pybind11_state*.so")
    code = library_path.read_bytes()
    for feature, parts in FEATURE_TESTS.items():
        prefix, mask, suffix = map(bytes.fromhex, parts)
        if (match_count := code.count(prefix + mask + suffix)) != 1:
            sys.exit(f"version {onnxruntime.__version__} has {match_count} matches for the {feature} test; expected 1")
        code = code.replace(prefix + mask + suffix, prefix + bytes(len(mask)) + suffix)
    library_path.write_bytes(code)
    if subprocess.call([sys.executable, "-c", CHECK], env=os.environ | {"PYTHONPATH": str(output_directory)}):
        sys.exit("the copy still selects a VNNI or AMX kernel on this CPU")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    copy_runtime(parser.parse_args().output_directory)
