# A node closed a connection whose request was still arriving

- **Found by** the `links` tester, a model, from the code. An import of one row of 1 MB at 14 kB/s reproduced it.
- **Symptom.** A request that needed over 30 to 60 s to upload was sent again and again, whatever the client's timeout.
- **Cause.** Only a complete frame counted as progress of a connection's input.
- **Fix.** A frame that grows by 64 KiB in each 30 s is not stalled.
- **Rejected.** Counting any byte, with which a client could keep a buffer of 32 MiB at no cost.
- **Test.** `test_upload_that_outlasts_the_stall_timeout_of_the_node_commits` in `bindings/python/tests/test_slow_links.py`.
- **Cost.** An authenticated client that sends 2.2 kB/s can keep a frame's buffer until the frame is complete, by calculation for up to about 4 hours. The limit on all buffers is unchanged.
