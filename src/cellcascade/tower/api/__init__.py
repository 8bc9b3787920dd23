"""The interfaces that a tower's clients call."""
