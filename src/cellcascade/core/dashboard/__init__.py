"""The fleet's reports, and the pages that show them."""
