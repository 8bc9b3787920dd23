# A forked client returned another process's decisions

Found by a model that tested the clients. Two children of one connected `TowerClient` received each other's actions.

**Cause.** Both processes read one socket, and numbered their requests from the same value.

**Fix.** Each client records the process that opened its connection, and a child opens its own. The asyncio and C
clients had the same mistake. A child only closes its descriptor: aborting an asyncio transport would change the epoll
set that it shares with its parent.

**Cost.** One `getpid` call per request.

**Test.** `tests/tower/decisions/test_client_connections.py`, with real forks of all three clients. A first test only
replaced `os.getpid`, which left the closed descriptor in a running loop's selector and hung.
