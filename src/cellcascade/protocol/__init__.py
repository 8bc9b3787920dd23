"""The messages that cross a role's boundary."""
