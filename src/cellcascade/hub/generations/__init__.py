"""Follows the core's releases, and serves them to towers."""
