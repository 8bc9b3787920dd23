"""The report of a run, as JSON, HTML and text."""
