# Frequent restarts prevented every checkpoint

Found by the `limits` tester, a model: `limits/zonal_collection_falls_behind`.

**How it showed.** While every node restarted within 5 s of its start, no checkpoint was published and nothing was collected.

**Cause.** A layer's age counted from the process's own start of it.

**Fix.** The batches that a process replays before it is first current count from their log time. Later ones keep the process's clock, so a running cluster is unchanged.

With that alone the script still failed, with 21 checkpoints and 8,486 zonal slots over 60 s old. A deletion is spread over 20 s, so each was cut short, and a zonal bucket lists in no order.
Listed slots are now deleted oldest first, and the script passes.

**Test.** `restarted_node_seals_a_layer_once_its_first_batch_has_the_layer_age` and `listed_zonal_slots_are_deleted_oldest_first`.

**Cost.** At most one more checkpoint for each start.
