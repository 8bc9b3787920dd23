"""Calls between hubs, cores and operators over mutual TLS."""
