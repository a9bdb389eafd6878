# Segments and deletes took the store's write rate from the log (4.4)

Found by the `overload` tester, a model: `overload/segments_and_deletes_starve_log`.

**How it showed.** On the profile `gcs`, with no fault, the log fell from 386 to 76 PUTs a second, and in two of three runs leaders were deposed.

**Cause.** The store allows 1,000 writes a second. The log wanted 400 and segments 500, and each is deleted again. Segments never slowed down, and each directory's deletion had its own minimum of 500 keys a second.

**Fix.** Segments become fewer and larger while over one in 33 fails. The deletions of a bucket share one limiter, which refused segments lower too. A former checkpointer ends its collection once its successor has published.

**Tests.** `segments_are_fewer_while_the_store_refuses_puts`, `refusals_slow_all_deletions_of_a_bucket_to_one_rate`, and `a_collection_ends_once_the_duty_is_lost_and_another_node_has_published`.

**Cost.** On such a store, segments swing between 20 and 350 a second with the period of collection. At the low end a large write waits up to 150 ms for its segment, by calculation.
