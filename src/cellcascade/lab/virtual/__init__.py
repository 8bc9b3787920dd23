"""Runs the escalations of a scenario in virtual time: production towers, links and workers on a modelled host."""
