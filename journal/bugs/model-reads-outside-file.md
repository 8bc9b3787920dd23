# A published model read a file from each process's working directory

Found by a model that tested the guards. A sparse constant with external data gave one generation two answers.

**Cause.** ONNX's loader skips sparse tensors, so the reference stayed in the stored graph, and ONNX Runtime resolved it at
every load. The check for symbolic links covered only the main graph's initializers.

**Fix.** `model/onnx/external_data.py` visits every dense and sparse tensor of the graph, its subgraphs and its functions.
The importer embeds their data from beside the file. `parse_graph` refuses a stored graph with any reference, which covers
safetensors files and earlier imports.

**Cost.** A generation that already has such a reference no longer loads, and must be published again.

**Test.** `test_external_data_comes_from_beside_the_file_and_is_embedded` in `tests/model/onnx/test_external_data.py`.
