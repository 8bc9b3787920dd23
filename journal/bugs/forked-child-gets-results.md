# A forked C client got its parent's results

Found by a model testing the tower. Both processes received the five pending results.

**Cause.** The child closed the inherited socket, which made each occupied slot due.

**Fix.** It also frees the slots.

**Cost.** None.

**Test.** `test_forked_c_client_gets_its_own_connection_and_leaves_the_answers_of_its_parent`.
