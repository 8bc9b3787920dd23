# An export that was given as TYPE=FILE lost its metadata

Found by a model that tested imported models. Its threshold became 0.05 instead of 0.2162. It could also take the class names of the
other decision type, and a new adapter replaced the learned one's tensors.

**Cause.** The metadata was read only for a file without a decision type.

**Fix.** Each ONNX file contributes the gates and the schema of the decision types that it answers. A model of one file keeps
its trainable tensors, and an existing adapter is reused.

A safetensors export does not keep a forced precision. That is intended: `publish` selects it for the fleet's current hardware.

**Cost.** None.

**Test.** `test_export_that_is_given_by_decision_type_keeps_its_gates_classes_and_adapter` in
`tests/model/format/test_declarations.py`.
