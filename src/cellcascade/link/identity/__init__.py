"""Certificates and keys of a node."""
