"""Serves dense int8 models with LiteRT, whose XNNPACK kernels need about half the time of ONNX Runtime's."""
