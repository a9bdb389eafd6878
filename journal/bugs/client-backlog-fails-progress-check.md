# A client's own backlog failed the progress check

A fault of the check, not of the product.

**How it showed.** Simulation seed 130088880 failed with "client 1 waits for Resolve", 15 s after the last fault.

**Cause.** That client has `max_in_flight_requests` of 4, and starts 80 requests a second. When it restarted, its successor had to resolve over 270 writes, most of which had never been sent.
A resolve takes a PUT of the abort list, a listing and a commit: about 200 ms with PUTs of 80 ms. So it finished 19 a second, without a pause, and the request that the check named was 0.2 s old.

**Fix.** Each round of 4 queued requests that a client finishes extends the timeout by four PUT latencies. A client that finishes none, or that has no more requests than its limit, still has 15 s.

**Rejected.** Limiting the workload's backlog, or raising the successor's limit: both change what the seeds run. Exempting resolves from the limit in the product: the user has set it.

**Tests.** `sim/client_backlogs.rs` has both cases.

**Second reader,** a model. A client that is stuck still fails. The extension is that of the client with the longest queue and applies to every wait, so beside such a client another delay of up to that length would pass.
