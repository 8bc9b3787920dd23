# Swapped classes passed if a model answered no synthetic row

Found by a model that read the import checks. A first pair whose hub model had the opposite class order was accepted, so
every escalated action would have been wrong. The hub model was defined only for real signal levels, and the calibration
rows had 30 rows of the rare class.

**Cause.** Without reported outcomes, the core compares the two models near one example row, where the tower model was
constant. `publish` had the real rows, but its only test on them needs 50 rows outside the commonest label.

**Fix.** `publish` also runs the core's class-order check, which needs no labels, on the calibration rows. Such a model
cannot be published without them.

**Cost.** `publish` evaluates both models once more on the calibration rows.

**Test.** `test_swapped_classes_are_found_on_calibration_rows_with_a_rare_class` in
`tests/model/onnx/test_example_row.py`.
