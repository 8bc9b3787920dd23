"""The [workers] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Section


class WorkerSettings(Section, frozen=True):
    gpu_device: Annotated[str, msgspec.Meta(pattern=r"^(cuda(:\d+)?|cpu)\Z")] = "cuda"
    """The device on which hub workers serve models that were published for a GPU, such as `cuda:1`. `cpu` runs the
    same code without a GPU, for tests. A change takes effect when a worker restarts."""
