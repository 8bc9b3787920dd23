"""Replaces a running tower process without losing a request (docs/restarts.md)."""
