"""Continues the chain of generations after the core has lost state."""
