"""Runs a tower's long computations in a child process (journal/background-process.md)."""
