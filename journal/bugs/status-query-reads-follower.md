# `status QUERY` showed a follower's view

Found by a model that tested the operator's tools. With the first site cut off from a hub, `status HUB` listed its nodes as
disconnected, although the leader heard from them.

## Cause

Any site answers the query, and the command did not look for the leader first.

## Fix

Both forms of `status` now find the leader first.

## Cost

Without a leader, `status QUERY` waits 8 s, prints what a site knows and fails, as `status` does.

## Test

`test_query_is_answered_by_the_leader`.
