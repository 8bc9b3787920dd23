"""Imports, trials, releases and rollbacks."""
