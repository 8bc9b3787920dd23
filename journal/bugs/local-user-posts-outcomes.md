# Any local user could train the model over HTTP

Found by a model that compared the documents with the requirements. The native socket is restricted to a group, but `POST
/outcomes` on the loopback port accepted everyone.

**Cause.** TCP has no peer credentials.

**Fix.** The tower finds the owner of the peer's socket with `sock_diag`, once per connection and in a thread, and
applies the permissions of the client socket. A closed socket is listed with user 0, so it is refused. A token file
would have broken every existing client.

**Cost.** A local HTTP client that posts outcomes must be in the group. Peers on other machines, which need a changed
`http_host`, are not tested.

**Test.** `test_local_user_needs_access_to_the_client_socket_to_post_outcomes` and the two tests after it.

**Failed attempt.** The first version searched `/proc/net/tcp`. A model that tested it posted 200 outcomes per second on short
connections: with 12,000 sockets in `TIME_WAIT`, the search competed for the interpreter lock, and up to 3.4% of native decisions were late.
