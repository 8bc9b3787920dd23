"""Downloads and activates a tower's generations."""
