# On a healthy slow link, a large write timed out and `import` failed

- **Found by** the `user` tester, a model: `user/large_write_abandons_slow_link`, `user/import_fails_on_slow_link`.
- **Symptom.** 7 MB over 20 Mbit/s ended unknown with three addresses, and committed with one. An import over 10 Mbit/s stopped as `unavailable`.
- **Cause.** The ping waited in the kernel behind the upload, so the client left a live node and started again. A write that waited behind a full socket used its whole timeout, and was not refused as an overload.
- **Fix.** A node sends a pong every 20 ms while the bytes of an incomplete frame arrive, which also helps earlier clients. Watching the kernel's send queue was rejected, because the kernel of a paused node acknowledges bytes too. A write behind a full socket is refused at half of its timeout, as one without credit is.
- **Test.** `crates/slotdb/tests/api/slow_upload.rs`, and `write_behind_a_full_socket_is_refused_at_half_of_its_timeout` in `crates/slotdb-client/src/tests/credits.rs`.
- **Cost.** A clock reading for each socket read that continues a frame; not timed.
