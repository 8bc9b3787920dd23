# A forest's action differed from its label on tied votes

Found by a model that tested imported models. With 100 trees and two classes, 4 of 2,000 actions differed. That case came from the
reference: on a tie, the file's label depends on the thread count of ONNX Runtime, and towers use one thread. With a reference
of one thread, forests with four classes still differed on 1 of 4,000 rows.

**Cause.** Tied votes are one float32 step apart, which decides the label and can vanish in the logarithm. The importer added
its tie break only if a test row's label differed from its highest score, which these rows do not show.

**Fix.** Trees and nearest neighbours with a label output always get the tie break. Other models get it only on evidence,
because it blocks the gradients of dense layers.

**Cost.** About eight small nodes. A model that is already published must be published again.

**Test.** `test_forest_gives_the_label_of_its_file_on_tied_and_unanimous_votes` in `tests/model/onnx/test_probe.py`.
