"""Runtimes and the confidence gate."""
