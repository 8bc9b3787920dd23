"""The [distribution] table of the fleet file."""

from typing import Annotated

import msgspec

from cellcascade.config.section import Positive, Section


class DistributionSettings(Section, frozen=True):
    poll_interval_s: Positive = 1.0
    """How often a tower asks its hub, and a hub machine asks the core and its peers, for the current release."""
    poll_timeout_s: Positive = 0.75
    """After this time without a response, a poll moves on to the next machine or site."""
    resident_generation_limit: Annotated[int, msgspec.Meta(ge=4, le=32)] = 6
    """The number of generations that a hub machine keeps on disk and serves."""
    retained_patch_count: Annotated[int, msgspec.Meta(ge=8, le=1024)] = 32
    """The number of recent generations whose manifests and tower patches a hub keeps for returning towers."""
    load_timeout_s: Positive = 30.0
    """How long towers wait for a live hub machine to load a generation that another machine has loaded."""
    settings_trial_s: Annotated[float, msgspec.Meta(ge=3, le=3600)] = 30.0
    """A node reverts pushed settings if its parents, peers or towers are not in contact again within this time."""
    scrub_interval_s: Positive = 120.0
    """How often a hub machine hashes the next 64 MiB of its resident models. It replaces a damaged one."""
