# A client without a CA certificate sent its token in clear text

- **Found by** the `user` tester, a model: `user/token_sent_without_tls`.
- **Symptom.** With a token and no CA option, the first packet to a remote address held the token.
- **Cause.** The connector refused a TLS server name without a CA certificate, but not a token.
- **Fix.** Creating the client is `InvalidInput` unless every address is a loopback address or `localhost`. Other names are refused without a lookup, because a name can resolve differently at each connection. The command and all three clients share the check.
- **Test.** `a_token_without_tls_is_refused_unless_every_address_is_loopback` in `crates/slotdb/tests/api/tokens.rs`. It opens no socket.
- **Cost.** A program that passes an unused token to a node without TLS, through another name for loopback, must drop the token.
