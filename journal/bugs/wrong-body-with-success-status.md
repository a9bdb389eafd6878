# An error body or a truncated page counted as a complete listing

Found by the `upgrade` and `storage` testers, both models: `upgrade/error_body_is_an_empty_listing` and
`storage/truncated_listing_counts_as_complete`.

**Symptom.** One listing of `inbox/` with status 200 and an `<Error>` body made a cut-over omit acknowledged inserts. With `IsTruncated` and no
continuation token, `purge` returned while thousands of slots held the value.

**Cause.** The parser of `object_store` has only optional fields, and ignores the root element and `IsTruncated`. The same mistake was in every
other request: a bulk delete succeeded for each key that the response omitted, a DELETE for any 2xx, and a PUT or GET for any page.

**Fix.** `bucket/success.rs` states what each kind of request must get, and the transport fails anything else as a transient error.
Credential requests have their own connector, since their responses look like none of these.
A header such as `x-amz-request-id` is not required: compatible servers need not send it. So a server that imitates the store's
exact answer, an empty 200 with an ETag to a PUT, cannot be told from the store.

**Tests.** `no_request_succeeds_with_a_wrong_body`, `listing_is_complete_only_if_its_last_page_says_so` and
`bulk_delete_succeeds_only_with_a_result_for_each_key`, each for S3, Google Cloud Storage and Azure.

**Cost.** A few text searches in each listing, and one more HTTP client to build for each bucket at start-up. Neither was timed.
