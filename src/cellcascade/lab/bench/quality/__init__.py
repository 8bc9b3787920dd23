"""`bench quality`: how good the decisions are, at first and while the fleet learns."""
