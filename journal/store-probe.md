# Trusting a store only as far as it is probed

## The problem

Bug 1.1: SeaweedFS 4.18 acknowledged a slot that was damaged in transit, and the node could not restart. Bug 1.10: `doctor` passed a store that
answered a range with status 200, and a node started on Azure although every delete got 403. In both, the code relied on a behaviour that nothing had tried.

A PUT whose body did not match its checksum, sent with `curl` on loopback:

| Server | Signed SHA-256 | `x-amz-checksum-sha256` | `Content-MD5` |
|---|---|---|---|
| MinIO 2025-01-20 | 400 `XAmzContentSHA256Mismatch` | 400 `XAmzContentChecksumMismatch` | 400 `BadDigest` |
| SeaweedFS 4.18 | Stored | Stored | 400 `BadDigest` |

So the manual's advice, `AWS_CHECKSUM_ALGORITHM=sha256`, did not help, and MinIO's second code was missing from the errors that are retried.

## The checksum

| Option | Result |
|---|---|
| Compare the ETag with the body's MD5 | Rejected. The write is then not acknowledged, but the damaged create-only slot has landed, and stops every later reader. An ETag is also no MD5 with SSE-KMS or on a directory bucket |
| Always send `Content-MD5` too | Rejected. One core hashes 0.68 GB/s with MD5 and 1.73 GB/s with SHA-256 (`openssl speed`, 16 KiB, a busy machine), so the hashing on the commit path would take 3.5 times as long. It also shows nothing about a store that ignores both |
| Send a damaged PUT, add `Content-MD5` only if it lands, and refuse the store if that lands too | Chosen. A store that passes the first step gets the same requests as before |

The transport changes the body after all checksums and signatures are computed, as a network would. Any status 400 counts as a refusal, since the codes differ,
but only if a GET then finds no object. The probe runs before the first write of a node, of each zonal client, and of `backup`, `restore` and `seal`.
A gate in the transport before the first PUT would cover future commands too. It was not built, because it puts hidden requests into the log client, which promises one attempt.

## The kinds of request

`RequestKind` is the one list. The transport refuses a request that it cannot classify, the counters and the checks of responses match on the kind, and so does
the probe. `store_that_denies_any_one_kind_of_request_is_refused` denies each in turn, so a check that sends nothing fails too.

- **A denied key of a bulk delete** reaches us only as text, and counted as transient. It is now permanent. Transient failures of deletes still do not stop a start-up.
- **A listing from a key** need not omit earlier keys. The client skips them, which is cheaper than refusing a store.
- **`Date`** is checked on a PUT and a GET, against the object's `Last-Modified`.

The longest check is as long as before: PUT, GET, PUT, GET, and the clean-up. There are 13 PUTs instead of 8. Time until a node listens, in ms, four alternating runs on a busy machine:

| Store | 0.4.0 | Now |
|---|---|---|
| Emulator, `slow` | 2,046 to 2,687 | 2,129 to 2,661 |
| Emulator, `gcs` | 1,246 to 1,276 | 1,243 to 1,307 |
| MinIO | 67 to 99 | 100 to 159 |
| Azurite | 80 to 218 | 191 to 214 |
| SeaweedFS | 53 to 3,041 | 2,047 to 2,076 |

0.4.0 was a release build, and the new one a development build. The local servers have no latency to overlap, so the further requests show there.

The first version waited for the key limit once, from the end of the slowest create. On `slow` that took 2,816 to 3,502 ms against 2,298 to 2,736, because it added the maxima
of two rounds with more samples each. Each object now waits from its own create.

## Listings, signatures, errors and the environment

- **Pages (2.1).** The stream of `object_store` hides empty pages, so they shared a timeout. The log client now asks for each page. The library fails a page for one key that is no path,
  and reads `a/` as `a`, which could have shown a phantom inbox object. The transport removes both from every listing.
- **S3 Express (2.2).** Giving the library a decoded path works for `=`, but not for a space or a non-ASCII prefix, which its URL parser encodes again. `aws-sigv4` would add the Smithy runtime.
  The library now sets the headers and 20 lines replace the signature. `signature_covers_the_path_as_sent` compares them with the library where that is right.
- **Variables (2.3).** The library's errors name neither variable nor key. A table of all its settings would go stale, so a failed build is repeated without each variable.
  Naming those whose removal changes the error blamed the access key when two others were wrong. It now first drops the variables that do not matter. The flags' variables are found in the same way.
- **Causes (2.4)** are added once, in the transport, so every place that prints an error has them.

## The doctor's own load (1.11)

A store that queues instead of refusing gave a series of timeouts, and the prediction that no write commits. The series is now compared with PUTs that are sent one at a time.
The median decides, so that a slow period of the store is still replayed. The transfers by size had the same fault with 64 in flight, and now keep to the series' rate.

`status` said that cache misses delay all requests. Nodes count reads of the bucket, and a request can need several or share one, so it now reports only those reads.
