# The benchmark's proxy ended at its first accept error

Found by a tester, a model.

**How it showed.** `bench onsale --connections 6000 --nodes 7 --rate 70000 --request-timeout-ms 2000 --fault random` left nodes detached for 60 s in 2 of 2 runs, which then checked nothing. The advertised ports refused connections while the nodes listened.

**Cause.** The proxy's loop ended at an error and dropped its listener. The error was not logged. A lack of descriptors is the likely one: each connection takes two of the 20,000 that the process had.

**Fix.** It uses `accept_socket`, as nodes do, and prints each error. The other accept loops already repeated.

**Test.** `proxy_forwards_a_connection_after_a_lack_of_descriptors`.
