"""The rows from which a first model pair is trained."""
