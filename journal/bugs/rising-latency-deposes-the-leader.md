# A gradual rise of the leader's store latency deposed it

Found by the simulation test `leader_with_a_saturated_link_is_kept`, after new clock messages had changed the timing of its seed 0.

**How it showed.** The queue on the leader's link grew to 1 s within 4 s, and the cluster went through five epochs. With three nodes, 11 of 160
seeds had a takeover, and 7 without the new messages; both sets had a seed with five epochs.

**Cause.** The store timeout was the median plus the 90th percentile of 32 PUTs. A slow leader completes few PUTs, and rejected ones gave no
sample, so there were 14 samples in those 4 s. The median was still that of the fast store, and the timeout 469 ms, while the latest PUTs had taken 690 ms.

**Fix.** The shortest of the four newest samples replaces the median if it is longer, and a rejected PUT is a sample if it took longer than the high
estimate. Three outliers still change nothing.

| Variant | Seeds of 320 with a takeover | Most epochs |
|---|---|---|
| Probes are not timed, so that they displace no sample (not kept) | 20 | 5 |
| Slow rejected PUTs alone | 14 | 4 |
| The newest samples alone | 8 | 4 |
| Both | 7 | 3 |

Those seven takeovers all follow the first sudden step, to about 200 ms, which looks like a lost store. With 20 nodes, none of 80 seeds had one.

**Test.** `leader_with_a_saturated_link_is_kept`, unchanged; `rising_hedge_delay_follows_four_slow_samples_in_a_row`;
`rejected_put_raises_the_estimate_but_never_lowers_it`.

**Cost.** After four slow PUTs in a row, a leader that then loses the store is replaced later, by at most the difference of the 90th percentile
and the median in each store timeout. Not timed.
