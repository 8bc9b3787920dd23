"""Print the hash of each delta file that appears in a hub machine's data directory, as JSON lines."""

import argparse
import contextlib
import hashlib
import json
import time
from pathlib import Path

INTERVAL_S = 0.1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--pattern", default="*", help="matches the nodes' directories in `data_directory`")
    options = parser.parse_args()
    hashed_paths = set()
    while True:
        time.sleep(INTERVAL_S)
        with contextlib.suppress(FileNotFoundError):
            for path in set(options.data_directory.glob(f"{options.pattern}/deltas/*")) - hashed_paths:
                written_ns = time.monotonic_ns() - (time.time_ns() - path.stat().st_ctime_ns)
                event = {"event": "copy_observed", "monotonic_ns": written_ns, "node": path.parts[-3]}
                digest = hashlib.sha256(path.read_bytes()).hexdigest()
                print(json.dumps(event | {"delta_id": path.name, "sha256": digest}) + "\n", end="", flush=True)
                hashed_paths.add(path)


if __name__ == "__main__":
    main()
