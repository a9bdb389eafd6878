# `--primary-stopped` and `--force` were believed against the evidence

Found by reading, by a model, after [the fence](../fence-old-primary.md) was built.

**How it showed.** `promote --primary-stopped` succeeded beside a selling primary. `mirror remove --force` with a wrong endpoint left a working mirror unmarked, and a synchronous one was then promoted as lossless beside its primary.

**Cause.** The flags skipped every check, and a synchronous promotion never read the primary.

**Fix.** `--primary-stopped` is refused while the mirror's log grows or the primary's lease is renewed. `--force` leaves no mirror unmarked that the nodes use without an error. Every promotion refuses a mirror that a reachable primary has removed.
[No fix exists](../fence-old-primary.md#the-operators-statements) for a partition between the regions.

**Tests.** `primary_stopped_is_refused_while_a_node_renews_the_lease_or_copies_the_log` and `synchronous_mirror_that_a_forced_removal_has_not_marked_is_not_promoted_beside_its_primary`.
`forced_removal_without_a_witness_leaves_no_second_database` expected success beside nodes that reach the mirror. It now expects the refusal, and then cuts them off.

**Cost.** By its timeouts, `promote` waits up to 1 s for a silent primary. With `--primary-stopped` it waits 0.3 s for the mirror's log, or 1.5 s for the lease in a bucket that answers, and 4.5 s for an idle one. Automatic failover is unchanged.
