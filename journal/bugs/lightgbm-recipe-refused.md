# The LightGBM recipe was refused with real cell IDs

Found by a model that followed the documentation on recorded traces. The message blamed the class order. One file that was given
as both models was refused for its class order too.

**Cause.** The exporter rounds a threshold to the nearest float32, which above 2^23 can be the next ID. The two imports of one
file differ in their adapter, so the core did not see that they are equal.

**Fix.** The recipe rounds thresholds down first. With the cell ID and two other columns of the driving traces, that took the
differing rows from 22% to none, and changed no answer of LightGBM. The refusal names such columns. Equal files prove the class
order. The documentation covers missing values.

**Cost.** A checksum of each file.

**Test.** `test_refusal_names_a_column_of_large_ids`, and `test_one_file_for_both_models_proves_the_class_order`.
