"""Signed settings, revocations and keys that travel down the tree."""
