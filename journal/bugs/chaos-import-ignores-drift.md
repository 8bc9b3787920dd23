# The chaos scenario published a model that the core had to refuse

Found by a model that ran the ten seeds. With seeds 2 and 9, the `publish` at 75 s failed, because its log loss exceeded the released pair's by over 25%.

**Cause.** The scenario was wrong. The drift starts at 50 s, and the import was trained without it, so it passed only if the faults had delayed learning.
The table shows the cascade's log loss on 20,000 new rows. Two learned rounds put the import over the limit, and the refusal is right.

| Pair | Before the drift | After it |
| --- | --- | --- |
| The first pair, and the former import, seeds 1 to 10 | 0.45 | 0.98 to 1.05 |
| Learned in 1, 2, 3 and 4 rounds after the drift, without faults | 0.47, 0.50, 0.56, 0.60 | 0.86, 0.76, 0.69, 0.65 |
| Trained only on drifted rows | 0.90 | 0.46 |
| The new import, seeds 1 to 10 | 0.49 to 0.50 | 0.64 to 0.67 |

**Fix.** A third of the import's training rows have the drift, like the fleet's traffic until 75 s. It is still validated and tried in every stage
of this fleet, with the same model sizes, times, faults, seeds and expectations. The core would refuse it only once learning had reached about 0.52.

The core then accepted the import with all ten seeds.

**Rejected.** Training only on drifted rows: if the faults delay learning, the core has only earlier rows, and must refuse that pair.
`skip_validation` would remove the validation from the scenario.

**Later.** Its actions cost more than the learned ones, so the import now [precedes the drift](../realized-cost.md).

**Test.** `tests/lab/scenario/test_chaos_import.py`.
