"""Stores what the core commits at a quorum of the hubs."""
