"""Holds each link's wire bytes within its budget."""
