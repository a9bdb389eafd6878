# A redirected PUT counted as stored

Found by the `upgrade` tester, a model: `upgrade/redirected_put_is_acknowledged` and `upgrade/redirected_table_put_loses_rows`.

**Symptom.** A load balancer answered with status 303 and an error page during an outage. Writes were acknowledged although no request
reached the store, checkpoints named tables that did not exist, and nodes took the page for a damaged slot and exited.

**Cause.** `object_store` builds its `reqwest` client with the default redirect policy. After 303 the PUT becomes a GET of the page, whose
status and ETag count as the PUT's result.

**Fix.** `bucket/http_client.rs` builds the client with no redirects, and with every client setting that `object_store` reads from the
environment. A redirect is a transient failure, also 307. The library has no redirect option and drops the final URL. A check after
the redirect would also come too late: the request has then gone to the other host.

**Test.** `no_request_follows_a_redirect`: five statuses, three providers, nine kinds of request.

**Cost.** An endpoint that works only through a redirect must be replaced by its target. The user agent is now `slotdb/VERSION`.
