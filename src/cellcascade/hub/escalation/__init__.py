"""The worker processes that answer escalated rows."""
