"""The models of a scenario."""
