# A tower that was added during a hold could serve the held import

A documented limit, listed by a model that reviewed the known bugs. A new ID matches the waves' Bloom filter by chance: 1 in 40,000 for waves of up to 5,000 towers.

**Cause.** `fleet push` refuses such an ID, but skipped that check if no site led, and read an empty or old release from a recovering core.

**Fix.** A push that adds a tower is refused in both cases. Any other push still works.

**Cost.** No tower can be added while the core cannot commit. An urgent push must leave new towers out until then.

**Open.** A copied fleet file passes no command. These options were reasoned, and none was built:

| Option | Why not |
| --- | --- |
| List the members exactly | 64 bits for each of 9,000 towers are 72 kB in every release, on links of 2 Mbps |
| The core excludes a new ID when it sees it | The file may reach the tower and its hub first. A tower that has run the import must stay a member, or it would go back |
| A tower with a certificate from after the command is no member | A renewal would remove a member |

**Test.** `test_tower_is_not_added_while_a_hold_cannot_be_ruled_out` in `tests/admin/test_push_checks.py`. The open case is a strict xfail in `tests/core/release/test_known_issues.py`.
