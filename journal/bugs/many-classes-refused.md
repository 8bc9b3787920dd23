# A classifier with 128 classes was refused as random

Found by a model that tested imported models.

**Cause.** The importer added 1e-6 to each probability before the logarithm. Over 128 classes that took more than the
tolerance of 0.0001 from the most probable one.

**Fix.** The additions total at most 2e-5. Models with up to 20 classes are unchanged.

**Cost.** None.

**Test.** `test_classifier_with_the_most_classes_keeps_its_probabilities` in `tests/model/onnx/test_probe.py`.
