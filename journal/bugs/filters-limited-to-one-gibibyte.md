# Past 400 million keys, most writes failed

Known bug 4.7. Found by `benchmarks/storage/scale.py`.

**How it showed.** With 2 billion keys and default flags, a third of the writes were answered, on a machine of any size.

**Causes.** Resident filters had a constant limit of 1 GiB. The others shared a cache with blocks, so the blocks that a missing filter caused to be read evicted further filters. A hold's filter and index loaded as bulk reads.

**Fix.** Filters use what the machine or container has beyond the node's size, and otherwise a cache of their own in the [memory account](../memory-account.md#filters). They load with the priority of their lookup.

**Cost.** On a machine of 4 GiB, only the metadata of about 100 million keys is resident, and not of 400 million. Further filters take a lock to read, and further indexes are cached as blocks are.

**Tests.** `blocks_evict_no_filter_and_a_lower_capacity_evicts_both`, `a_small_write_loads_its_filter_and_index_while_bulk_reads_wait`, and `only_metadata_uses_a_larger_machine_and_a_smaller_one_lowers_the_limit`.
Filters that exceed the machine still cost reads: `known_issue_new_keys_need_reads_once_the_filters_exceed_the_memory`.
