# A flat row reached the wrong inputs

Found by a model that tested the clients. With `history` before `features`, or an integer between two float inputs,
about half of the actions differed from those of the same named values, without an error.

**Cause.** A flat row and a lone input named `features` had the same representation, and the split stopped at the first
integer input. With `ignore_unknown`, the rest of the row was discarded and replaced by defaults.

**Fix.** A flat row has its own key, and fills all float32 inputs in order. The same mistake existed in reverse: surplus
values of a named `features` input spilled into the next input. And a request with no known input at all was answered
from defaults; it is now refused.

**Failed attempt.** HTTP has only named tensors, and the first fix always read `features` by name there. A model that tested it
found that a flat row of release 0.3 then got 400 or, with `ignore_unknown`, silently changed 29 of 200 actions.

**Cost.** Over HTTP, such a row is refused with `ignore_unknown`, where its surplus values are ambiguous.

**Test.** `tests/tower/decisions/test_schemas.py`: `test_flat_row_fills_the_float_inputs_in_order` and the two tests
after it.
