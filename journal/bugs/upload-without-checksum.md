# An object that was damaged in transit was acknowledged

Found by the `limits` tester, a model: `limits/damaged_slot_upload_is_acknowledged`, `limits/damaged_table_upload_loses_rows` and
`limits/damaged_inbox_upload_loses_insert`.

**Symptom.** A proxy flipped one bit of a PUT. The write was acknowledged, and after a restart the slot, table or insert was unreadable.

**Cause.** PUTs had an unsigned payload and no checksum header, on the argument that objects carry their own checksums. Those detect the
damage only after the last intact copy is gone.

**Fix.** S3 PUTs sign the SHA-256 of the body, which is part of Signature Version 4. `x-amz-checksum-sha256` is sent only where the library
does not sign (anonymous requests and directory buckets), since compatible servers differ in their support for it. `object_store` has no checksum
for Google Cloud Storage or Azure, so the transport adds `Content-MD5`, and signs again with an Azure account key, whose signature covers that header.
The store's 400 for a mismatch is now retried. The emulator verifies all of these.

**Tests.** `upload_to_s3_that_is_damaged_in_transit_is_refused_and_repeated`, `put_to_google_and_azure_has_its_md5_and_is_repeated_after_a_mismatch`
and the emulator's `put_is_stored_only_if_its_body_matches_its_checksum`. `.ci/stores` shows that MinIO and Azurite accept the requests.

**Cost.** Each attempt hashes its body on the thread that sends it, and the emulator hashes it again. A table has about 32 MiB. This was not timed.

**Later.** SeaweedFS ignores both SHA-256 checksums. See `../store-probe.md`.
