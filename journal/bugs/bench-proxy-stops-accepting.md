# The benchmark's proxy ended at its first accept error

Found by a tester, a model.

**How it showed.** `bench onsale --connections 6000 --nodes 7 --rate 70000 --request-timeout-ms 2000 --fault random` left nodes detached for 60 s in 2 of 2 runs, which then checked nothing. The advertised ports refused connections while the nodes listened.

**Cause.** The proxy's loop ended at an error and dropped its listener. The error was not logged. A rerun showed a lack of descriptors: each connection takes two of the 20,000 that the process had, and more during a fault.

**Fix.** It uses `accept_socket`, as nodes do, and prints each error. The other accept loops already repeated.

**Test.** `proxy_forwards_a_connection_after_a_lack_of_descriptors`.

**Reruns,** with a debug build on 9 cores and `--nodes 7 --fault random`. The process still needs its descriptors, but now says so.

| Connections | Writes/s | Result |
|---|---|---|
| 3,000 | 10,000 | Passed. The process had up to 7,625 descriptors, and leaked none |
| 6,000 | 15,000 | Failed after 11 s of load with "Too many open files", in a request to the emulator |
