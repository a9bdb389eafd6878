# A node whose last answers were slow kept its clients without the store

Found by 11 simulation seeds that failed `Progress`, among them 140005797, 140012685 and 140044890.

**Cause.** The silence limit was two commit timeouts, which follow the estimate of the store's latency. A cut-off follower takes that from its own GETs.
Its last answers took 0.3 to 1 s, and a lost store gives no sample that could lower the estimate. So the limit stayed at 16 to 49 s, during which the node answered pings and kept its clients' writes.

**Fix.** The limit is at most 4 s. A request fails after 3 s, so a longer silence is never a slow store. All 11 seeds pass with that change alone. `slow_answers_raise_the_silence_limit_to_4_s_at_most` checks the limit; two directed simulations did not reproduce the stall.

A decay of the estimate was not tried: it would also shorten the timeouts of elections on a store that is slow and idle.
