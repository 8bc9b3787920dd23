"""The stored forms of models and rows."""
