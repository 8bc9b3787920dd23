"""Print the hash of each delta file that appears in a hub machine's data directory, as JSON lines."""

import argparse
import contextlib
import hashlib
import json
import time
from pathlib import Path

INTERVAL_S = 0.03


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    data_directory = parser.parse_args().data_directory
    hashed_paths = set()
    while True:
        time.sleep(INTERVAL_S)
        with contextlib.suppress(FileNotFoundError):
            for path in set(data_directory.glob("*/deltas/*")) - hashed_paths:
                event = {"event": "copy_observed", "monotonic_ns": time.monotonic_ns(), "node": path.parts[-3]}
                digest = hashlib.sha256(path.read_bytes()).hexdigest()
                print(json.dumps(event | {"delta_id": path.name, "sha256": digest}) + "\n", end="", flush=True)
                hashed_paths.add(path)


if __name__ == "__main__":
    main()
