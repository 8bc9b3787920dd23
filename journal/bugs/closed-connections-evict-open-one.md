# Closed HTTP connections evicted an open one

Found by a model that read the HTTP listener. With a limit of 8 connections, 30 consecutive short ones closed an idle keep-alive connection.
By default that takes 1,024 short connections per second.

## Cause

The listener could not tell a closed connection from a new one without a transport, so it counted both for a second.

## Fix

A connection leaves the table when it is lost. This has no cost.

## Test

`test_closed_connections_do_not_evict_an_open_one`.
