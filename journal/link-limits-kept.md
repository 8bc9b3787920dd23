# Limits of links and workers that stay

| Limit | Why it stays |
| --- | --- |
| A hub does not police a tower's rate | The bytes of a request have crossed both links before the hub can drop it, so no policer there keeps the budget. Dropping responses would save only the other direction, and three machines that do not coordinate would each have to allow the whole budget. Only a tower that violates the protocol exceeds its rate. Workers share their time fairly, and revocation ends its sessions within a second. |
| The headers of an undeclared tunnel are not counted | Both ends receive the same bytes with and without a tunnel, so no protocol can count them. Reserving the largest overhead, 256 bytes, would take over a quarter of every link. Fragments alone fit the budget's headroom: at a path MTU of 1,100 bytes, they raised the fullest window from 97.5 to 98.7%. Forbidding fragmentation was rejected, because it would turn such working paths into black holes. |
| Two votes to refuse a delta can have different reasons | Each reason was true on its machine, and the verdict is the same. Only the label of a counter can differ. |

`tests/link/budget/test_unseen_traffic.py` shows the first two as expected failures.
