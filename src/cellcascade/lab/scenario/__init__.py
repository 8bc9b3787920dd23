"""A scenario file, and the plan of a run that follows from it."""
