# Integer labels were read as class names

Found by a model that tested the clients. In an array of dtype `object`, as pandas produces, label 2 was recorded as the
class named `2`. In a mixed list the integers were dropped.

**Cause.** The array's dtype decided between indices and names.

**Fix.** The type of each element decides. A call that mixes both, or has `None` or NaN, is refused: one frame has one
label table, and the client may not know the schema yet.

**Cost.** A mixed list needs two calls.

**Test.** `test_type_of_each_label_decides_whether_it_is_an_index_or_a_name`.

**Failed attempt.** Inspecting the elements of every list refused a list of 0-d tensors, as a model that tested the fix found. Only
arrays of strings or objects are inspected now.
