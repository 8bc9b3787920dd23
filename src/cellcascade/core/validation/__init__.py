"""Checks imported and learned models on labelled rows, before they are committed."""
