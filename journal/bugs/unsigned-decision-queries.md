# A hub machine could query its towers' decision logs

Found by a model reading the documented limits. One compromised hub machine could read the logs and inputs of its towers and guests.

**Cause.** A tower answered any query in the response to its report.

**Fix.** The core site signs the query's fields and the tower's boot ID with the generation key. A tower requires that once its release
has fleet format 3, and searches at most four times for one query. An expiry time was rejected, because a tower's clock can be wrong.

**Open.** The hub machine still reads the answers that it forwards. It can also give a tower that has just started a release from before
the upgrade, for as long as the tower accepts that release.

**Cost.** One signature for each report that carries a query. After a key rotation, a tower answers only once it has the new key.

**Test.** `test_tower_does_not_search_for_a_query_that_a_hub_machine_has_made_up`,
`test_signature_covers_each_field_the_process_and_a_limited_number_of_searches`.
