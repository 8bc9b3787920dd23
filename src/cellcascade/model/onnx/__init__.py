"""Imports, runs and exports ONNX graphs."""
