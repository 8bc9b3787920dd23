# A safetensors tower model read the first input instead of its own

Found by a model that tested imported models. With a hub model that read `history` and then `features`, a tower model from `train`
computed on the history, and was right on 49% of the rows.

**Cause.** The schema matched its input by name, but a stored model always reads the start of the row. The check compared
only types and sizes.

**Fix.** `publish` refuses a stored model whose inputs are not the first ones of the schema.

**Cost.** The hub model must list that input first, or the tower model must be an ONNX file.

**Test.** `test_safetensors_model_must_read_the_first_input` in `tests/model/format/test_declarations.py`.
