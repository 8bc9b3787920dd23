# A hub file without names hid reordered features

Found by a model that tested imported models. A tower model from `train`, with another column order, was published with an ONNX hub
model. Accuracy fell from 94% to 70%.

**Cause.** The merged schema took the hub's input, which had no names, and then inherited the fleet's names.

**Fix.** The merge keeps the names, defaults and action costs of either file. A file that names only the leading values is
compared with the final schema, after declarations and inheritance.

**Cost.** None.

**Test.** `test_value_names_of_the_tower_file_survive_a_hub_file_without_names` in `tests/model/format/test_declarations.py`.
