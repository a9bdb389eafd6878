# HTTP requests failed while their token only gained rights

- **Found by** the `commands` tester, a model: `probe_tokens`.
- **Symptom.** Each `add-token` that added a right ended the token's running HTTP requests with 401, 403 or an unknown outcome, and its watches.
- **Cause.** One signal stood for every change of a grant. A TCP client reconnects and gets the new grant, but the in-process client of an HTTP caller has no token to present again.
- **Fix.** A grant has a second signal, for a lost right, which a wider grant inherits. Running requests end only at that one, and new requests get a client with the new rights.
- **No refusal hid an applied write.** A 401 precedes the handler, each handler sends one write, and the client turns the denial of a write that it has sent into an unknown outcome.
- **What remains.** The other clients still reconnect, which restarts an upload within its timeout. The `hashes` tester, a model, showed that with `hashes/gained_rights_fail_upload`, against a sentence of this fix that no request fails. The outcome is reported as unknown, as in 0.3.0, and the sentence was corrected.
- **Test.** `open_http_requests_survive_added_rights_and_end_at_a_later_loss`.
- **Cost.** None.
