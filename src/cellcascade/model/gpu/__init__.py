"""Serves ONNX graphs on a GPU through PyTorch, which the `gpu` extra installs."""
