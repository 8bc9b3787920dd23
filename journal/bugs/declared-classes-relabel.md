# Declared classes renamed a classifier's own classes

Found by a model that tested imported models. scikit-learn sorts string labels, so the documented `classes = ["stay", "move"]`
inverted all 300 action names of a classifier that was trained on those strings.

**Cause.** The schema file replaced the names by position, and checked only their number.

**Fix.** `SchemaFile.check_names` refuses `classes` and `names` that differ from those in a model file, and prints the file's
list. Permuting the outputs by name was rejected: it would change what the indices in existing rows files and clients mean,
and the other model may have no names.

**Cost.** A schema file can no longer rename the classes or values of a file that names them.

**Test.** `test_declared_classes_must_be_those_of_the_file` in `tests/model/format/test_declarations.py`.
