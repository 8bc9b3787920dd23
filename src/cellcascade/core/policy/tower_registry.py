"""What the core stores so that a rebooted tower can bound its activations at hubs that it does not reach."""

import msgspec


class TowerRegistry(msgspec.Struct, frozen=True):
    """Each value only increases. A recovery may lose values, which `CoreState.min_generation` then replaces."""

    guest_generations: dict[str, int] = {}
    """By home hub, the highest generation that one of its towers may have activated through a standby."""
    rehome_counts: dict[str, int] = {}
    """By tower, the highest `rehome_count` with which it may have activated a generation."""
