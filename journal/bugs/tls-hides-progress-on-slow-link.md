# With TLS, a client left a live node on a very slow link

- **Found by** the `client_fixes` tester, a model: `client_fixes/tls_client_abandons_slow_link`.
- **Symptom.** At 256 kbit/s, a write of 224 KB committed with one address and ended unknown with three.
- **Cause.** Both sides counted only decrypted bytes as progress. A record of 16 KiB needs 0.5 s of that link, and a client leaves a node after 100 ms of silence.
- **Fix.** `FrameReader` also returns when a part of a record arrives, for uploads and downloads. That alone still failed at 128 kbit/s, because a node sent its first pong for the third packet of a frame; it now does for the second.
- **What remains.** Where single packets are over 100 ms apart, a client cannot tell the link from a paused node. It tries the other nodes until its ping timeout has doubled enough, which uses a part of the request's timeout: with three addresses and a timeout of 10 s, a write that needs 7 s commits at 256 and 128 kbit/s, and ends unknown at 64 and 32. A node also closes a connection whose frame stays incomplete for 30 to 60 s, which is a documented limit.
- **Test.** `each_part_of_a_tls_record_counts_as_input` in `crates/slotdb-net/tests/transport.rs`. It replaces an expected failure that relayed a write for 7 s of its 10, and would have failed on a busy machine.
- **Cost.** Two atomic operations for each read of a TLS socket; not timed.
