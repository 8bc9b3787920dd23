# A large export failed because of a file in the working directory

Found by a model that tested imported models. `export` of a model above 1 GiB failed where `hub.onnx.data` existed, which is the
name that PyTorch gives the original's weights.

**Cause.** `onnx.save` tests for the data file relative to the working directory, and writes it relative to the model.

**Fix.** The exporter marks the tensors as external itself. An existing data file in the output directory is refused, and a
failed export removes its partial files.

**Cost.** None.

**Test.** `test_large_export_ignores_the_working_directory_and_keeps_an_existing_data_file` in
`tests/model/onnx/test_external_data.py`.
