# A hub model that missed most deadlines stayed released

Found by a model that recorded clients. With 5% of escalations on time, a hub model stayed released in one of six runs, because
one of two towers passed. A model that is slow only on the busy towers' rows passed in any fleet.

## Cause

Each tower had one vote, whatever its traffic. A rise of escalations that the generation itself caused also exempted a tower, as
if it were an avalanche.

## Fix

Misses in the hub's queue and hub errors are also summed over the towers. One tower's counters still decide nothing: alone, it
needs a busy worker on its hub. The exemption now subtracts the rise that the replay shows. In the other direction, the `hubs`
stage limits the highest decision rate of a hub's towers to the second highest, because one tower's counter could fail it.

## Cost

A surge on the busy towers that overloads their hub during a trial rejects a new hub model.

## Test

`test_hub_model_that_misses_only_on_the_busy_towers_is_rejected` and the two tests after it.
