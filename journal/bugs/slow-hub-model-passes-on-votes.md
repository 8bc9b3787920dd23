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

That was not enough. On an overloaded host, a model with almost no answers still became `healthy` once: its misses were attributed to
the link. A test in virtual time showed one way to that result. With few escalations, the sampling error hid the rise of unanswered ones, and
one answer let the tower pass. A tower now stays undecided while that share is over the limit. The original run's reports were not kept.

## Cost

A surge on the busy towers that overloads their hub during a trial rejects a new hub model.

## Test

`test_hub_model_that_misses_only_on_the_busy_towers_is_rejected` and the two tests after it, and
`test_hub_model_that_answers_a_few_of_few_escalations_does_not_pass`.
