# HTTP kept the clients of every named token for ever

Found by the `interfaces` tester, a model. Script: `interfaces/http_callers_never_released`.

**How it showed.** 150 tokens with 400 addresses each grew a node to 935 MiB, which stayed after their removal.

**Cause.** Each name had 256 shares, each with a client, and nothing released one.

**Fix.** One table holds the shares of all tokens. Past 2,048 it releases the least recently used of those without a request, and a revocation releases those of its token.

**Test.** `callers::tests::shares_are_bounded_and_released_with_their_token` in `slotdb-http`.

**Cost.** With more than 2,048 shares in use, some requests create a client, and each of those that writes adds a writer record. Not timed.
