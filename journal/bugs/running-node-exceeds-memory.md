# A running node passed 4 GiB

The rest of known bug 5.1. Found by testers, models. Script: `overload/checkpoint_outage_exceeds_node_memory`.

**How it showed.** At 15,000 writes/s a node reached 4,914 MiB while PUTs of tables failed, and at 38,000 it reached 4,939 without a fault.

**Cause.** The state, the caches, the flushes and the merges had independent limits, which added up to about 7 GiB. The allocator kept up to 900 MiB of freed memory beside them.

**Fix.** [One account](../memory-account.md). Caches yield, jobs wait for a reservation, and the allocator is purged first. The outage's peak is 3,666 MiB.
The limit of a control group is now also found outside a container, as under systemd.

**Cost.** While memory is short, caches shrink to an eighth, a node runs one flush and one merge, and it faults freed pages in again. A smaller segment cache holds fewer copies of a segment that the store may lose.

**Tests.** `memory::` in `slotdb-store`, whose three tests fail without the resizing, the purge and the reservation; the unit tests of `job_memory` and `memory::budget`. Only the scripts measure resident memory.
