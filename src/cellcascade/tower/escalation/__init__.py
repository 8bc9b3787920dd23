"""Sends low-confidence rows to the hub."""
