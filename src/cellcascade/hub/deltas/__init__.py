"""Admits, replicates and submits the towers' deltas."""
