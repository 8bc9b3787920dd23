"""The core's state, and the rules by which commits change it. This package does no I/O."""
