# Any local user could train the model over HTTP

Found by a model that compared the documents with the brief. The native socket is restricted to a group, but `POST
/outcomes` on the loopback port accepted everyone.

**Cause.** TCP has no peer credentials.

**Fix.** The tower finds the owner of the peer's socket in `/proc/net/tcp`, once per connection and in a thread, and
applies the permissions of the client socket. A closed socket is listed with user 0, so it is refused. A token file
would have broken every existing client.

**Cost.** A local HTTP client that posts outcomes must be in the group. Peers on other machines, which need a changed
`http_host`, are not tested.

**Test.** `test_local_user_needs_access_to_the_client_socket_to_post_outcomes` and the two tests after it.
