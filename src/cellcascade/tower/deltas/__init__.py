"""Trains on outcomes, and delivers the resulting deltas."""
