"""The encrypted UDP link between a tower and its hub."""
