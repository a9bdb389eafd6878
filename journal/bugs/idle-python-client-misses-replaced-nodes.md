# An idle Python client failed for good once its nodes were replaced (5.8)

Found by a tester, a model.

**How it showed.** Blocking clients made no call while three nodes were replaced one at a time. Every later request failed.

**Cause.** The host watches a socket's readability, and a blocking host does so only during a call. An idle client has no timer, so nothing read the new lists of nodes or the end of the connection.

**Fix.** The background thread waits for the host's poller too, reads the ready sockets, and then sleeps for 500 ms. It is registered only while it waits, so responses do not wake it each time.

**Test.** `idle_client_reconnects_while_its_host_watches_no_socket`.

**Cost.** By design, about four more wake-ups a second in a busy process and none in an idle one; not measured.
