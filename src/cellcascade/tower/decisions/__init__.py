"""Local inference and the gate."""
