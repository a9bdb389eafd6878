# HTTP stored a partial or compressed body as the whole value

- **Found by** a tester, a model, as a lead without a script.
- **Symptom.** A `PUT` with `Content-Range: bytes 4-5/6` replaced the row with its two bytes. One with `Content-Encoding: gzip` stored the compressed bytes. Both got a 200.
- **Cause.** Only three guard headers were checked.
- **Fix.** A write with `Content-Range` or `If-Unmodified-Since` is a 400. So is any body whose `Content-Encoding` is not `identity`, or whose `Transfer-Encoding` is not `chunked`.
- **Test.** `ignored_input::partial_encoded_or_dated_write_changes_nothing` in `slotdb-http`.
- **Cost.** A caller that means to store compressed bytes must omit the header.
