# A `publish` does not undo another

**Problem.** Two teams each exported the pair, replaced their part and published. The second command silently restored the first team's old model.

| Option | Result |
| --- | --- |
| Compare generation numbers | Every learned generation makes an export stale, within 15 minutes |
| Compare lineages | One team's import makes the other's export stale, although it replaced nothing in it |
| Search the manifests since the export | The core keeps 256, which is less than three days |
| **Each manifest states the import that supplied each part, and the ranges that rollbacks discarded** | Needs no history, and survives the loss of the core's disks |

The core checks at the commit, against an import in trial if `--skip-canary` would end it. A part that `publish` took from the released generation
is checked in the same way, so of two concurrent partial imports one is refused. Only 8 ranges are kept; merging the oldest can only refuse more.
A random token from the first import lets an export move between fleets. Two fleets that began on 0.4 share the empty token, and need the flag.

The schema is a part too. Without that, an old export of an unchanged model would have restored the old action costs.

**Keeping one decision type.** Exporting the released model and importing it as `TYPE=FILE` would have needed no new code. But its output is a
slice of all heads, so the replaced head would stay in the graph, and each import would add a wrapper and an adapter. `combine_heads` cuts
the other heads off, and recognizes a head that it has already isolated. The size is constant over alternating imports.

**Tests.** `tests/core/release/test_part_sources.py`, `tests/model/onnx/test_combination.py`, `tests/cli/test_partial_publish.py`.
