# Rows files were misread without an error

Found by a model that tested imported models. A German spreadsheet's `20.000` was read as 20. With classes named `1`, `2` and
`3`, the indices 1 and 2 were read as names. Two inputs that named their values alike read the same columns. A tab-separated
file with `0,850` was refused.

**Cause.** Each cell was interpreted alone, and each input looked up its columns alone.

**Fix.** `Table.parse_numeric_rows` decides the decimal mark once, from the numbers that are valid with only one mark, and
the other mark then separates thousands. Without such a number, commas as delimiters imply a point and semicolons a comma;
anything else is refused, as is a file with both marks. Traces use the same code. The labels of a decision type are all names
or all indices wherever the two readings differ, and are refused if both fit. A column has one reader: a shared value name
takes the column `<input>_<name>`, or the file is refused.

The first version let any named column decide. A model that tested the fix showed that an unused column with `"101,57"` then
multiplied `-90.891` by 1,000. Only the columns that are read now count, and a file whose numbers contradict its delimiter's
usual mark is refused if that would change a value.

**Cost.** A file is parsed in three passes. Files that mix `0.5` and `0,5`, and files with semicolons or tabs whose only
fractions look like `20.000`, are now refused.

**Test.** `tests/model/format/test_rows_csv.py`.
