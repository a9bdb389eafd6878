# Two overlapping reads of the lease set a node's clock back

Found by the simulation, with seed 35003288 on `ceae80b`: 1 of 20,000. No script. It came with [the limit on a cut-off follower's drift](clock-drift-expires-rows-early.md), and was never released.

**How it showed.** With no wrong clock, a node without a leader returned a row 838 ms after its expiry.

**Cause.** The node took a lease that was newer than the last one it had read for one that had landed since that read. Here a late PUT had replaced the lease by an older one, and a slow GET from before that PUT was answered
after a GET from after it. The node concluded that its clock was 1.7 s fast.

**Fix.** Two leases are compared only if the first GET was answered before the second was sent.

**Test.** `overlapping_reads_of_the_lease_do_not_move_log_time`.

**Cost.** None in requests. A node whose reads of the lease all overlap gets no correction from them; they overlap only after one has taken a commit timeout.
