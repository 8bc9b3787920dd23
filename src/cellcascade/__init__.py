"""Tower-to-hub cascade inference and model generation sync for mobile networks."""

__version__ = "0.6.0"
