# A paused learned node delayed a denial by 2.4 s

Found by a tester, a model. It is a regression of [the fix of 5.8](reused-address-refuses-write.md).

**How it showed.** A client with one address got a denial after 2.4 s, where 0.5.0 took 0.3 s, and `unavailable` if its timeout was shorter.

**Cause.** A denial counted only after the attempt to each learned node had ended, and an attempt has the longest connect timeout.

**Fix.** For a denied token or certificate, an attempt counts as failed after 150 ms plus twice the last handshake. It still continues. An address that has another database is known to be wrong, so that case waits for the whole attempt.

**Test.** `denied_token_is_reported_within_half_a_second_beside_a_silent_learned_node`.

**Cost.** If a database with other tokens has taken the given address, and every learned node is that slow, the waiting requests are denied, as in 0.5.0.
