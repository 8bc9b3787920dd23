"""Turns the hubs' batches into learned generations."""
