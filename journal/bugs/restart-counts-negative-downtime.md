# A restart set log time back

Found by the simulation, with seed 41018368: 1 of 100,000. No script.

**How it showed.** A single node's wall clock stepped back before each of two reboots, and log time lagged by 5,021 ms, past the oracle's 5,000.

**Cause.** Most of the lag is the known issue of a backward step while all nodes are down. But a wall clock up to 2 s behind the lease also gave a negative downtime.

**Fix.** A downtime is at least 0. Using the store's clock there was not chosen: a skew of 2 s is no fault, and a store that is a day ahead would then expire rows early.

**Test.** `a_restart_counts_no_negative_downtime`.

**Cost.** None.
