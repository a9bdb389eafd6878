# A busy Azurite accepts almost no connections

Found by a developer, a model, in a run of `.ci/stores`. It is a fault of the test's server, and is fixed.

**How it showed.** Requests timed out for 15 s, so the on-sale ended before the leader was killed.

**Cause.** Node.js 20.20 accepts one connection in each iteration of its event loop, and an iteration serves a request of every busy connection.
In a trace, Azurite served about 140 requests and accepted 1 or 2 connections in each of 9 s. A request on a new connection therefore timed out, and so did its retry.
slotdb's [own excess requests](store-with-low-request-rate-stops-commits.md) are a second cause.

**Fix.** `.ci/azurite-request-queue.cjs` makes Azurite start one request in each iteration. The test's load, duration, limits and checks are unchanged.

| Runs that failed, with one to four clusters on four cores of a loaded machine | Azurite unchanged | With the queue |
|---|---|---|
| Release 0.3.0 | 2 of 2 | |
| With the excess requests | 2 of 5 | 3 of 3, with four clusters |
| Without them | 4 of 6 | 0 of 15 with up to three clusters, and 3 of 8 with four |

The test still needs about 100 requests a second. In the one of those three failures that was examined, Azurite served about 90,
and slots kept landing with a latency of over 1 s, but the leader was killed only after the load had ended.

Behind a proxy with eight connections to an unchanged Azurite, 0 of 8 runs failed, two of them with the excess requests. The queue was chosen because slotdb's connections still reach Azurite itself.
