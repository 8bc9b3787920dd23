"""The decision log on the disk of a tower: its writer, its limits and its queries."""
