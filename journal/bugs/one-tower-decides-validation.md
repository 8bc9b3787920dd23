# One tower's labels rolled back a healthy import

Found by a model that tested the guards. One client of six reported the tower model's own action on the rows where the two models
differ. The deferred validation rejected the import on its first sample.

## Cause

The check pooled all rows. Its minimum of 100 assumed the default sample size, and one delta in each batch. Stored rows did not
name their tower.

## Fix

Stored rows carry a checksum of their tower's ID. A failure must also hold without the tower that contributes most to it, and a
pass needs 100 rows from other towers than the largest sender. A refusal at `publish` follows the same rule if the others have 100
rows.

A first version counted rows without a tower ID as independent, which let one tower pose as several. They now count for no tower.

## Cost

4 bytes for each stored row. If only one tower of several reports outcomes, the deferred validation reaches no result. At first
nothing said so. An import that its rows fail is now [suspect](suspect-import-called-healthy.md).

## Test

`tests/core/folding/test_senders.py`.
