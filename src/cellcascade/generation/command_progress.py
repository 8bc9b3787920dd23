"""Tells an operator's client that a command is slow, and has not failed."""

ROLLBACK_IN_PROGRESS = "a rollback is being copied to a second core node"
"""The text of a RetryLaterError, after which the client keeps waiting."""
