# A removed token kept working

Found by the `interfaces` and `limits` testers, both models. Scripts: `interfaces/revoked_token_in_flight`, `interfaces/reload_starved_by_edits` and
`limits/token_reaches_other_tables`.

**How it showed.** An open HTTP request read and wrote 5 s after the removal. A removal was not applied while `add-token` ran in a loop, or while any file was invalid.

**Cause.** The revocation reached only streamed HTTP responses. A reload needed two equal reads of the whole directory, all of it valid.

**Fix.** HTTP's in-process clients belong to one token each, and the node disconnects them as it does any client. A write in flight thus ends as unknown, with its id.
Two reads 400 ms apart must agree on each token, and no longer on the directory. An invalid file adds no token, and revokes those that no longer occur in it.
`remove-token` also fails if another file or name lists the token, which would otherwise gain those rights.

**Tests.** The module `revocation` in `slotdb-cli`.

**Cost.** A token file that stays empty, truncated or absent for over 400 ms revokes its tokens until it is restored. Each HTTP request takes a lock. Not timed.
