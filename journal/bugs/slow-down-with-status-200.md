# `SlowDown` in a response with status 200 did not count as throttling

A lead that a tester, a model, read from the code of release 0.5.0.

**How it showed.** Only in the tests below. S3 can answer a bulk delete with status 200 and the error `SlowDown`, for the whole request ([a report](https://github.com/awslabs/aws-sdk-rust/issues/873)) or as the result of one key.
The request was repeated, but only its first failure lowered the rate of deletes, and the routes took it for a failure of the node's own access.

**Cause.** `is_throttled` looked only at the response's status.

**Fix.** It also accepts the code `SlowDown` in a body that `ExpectedResponse` refuses, and a key's result of `SlowDown`, or of 429 or 503 in a batch of Google Cloud Storage or Azure.
Google's result of a key has another text than the others', so its denial was not recognized either, and by reading was repeated for 20 s. It is now permanent.

**Tests.** `slow_down_in_a_response_with_status_200_is_throttling` and `status_of_one_key_of_a_batch_can_be_throttling_or_a_denial`. No real store was used.

**Cost.** None.
