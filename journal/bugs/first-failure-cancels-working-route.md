# The first failed read cancelled those on the working route, again and again

Found by the simulation in the seeds 181093410 at `a85dfd4a` and 300005781 at `0e60345a`.

**How it showed.** A leader without the store read the same 30 tables through a peer every 200 ms, and never opened its checkpoint. A follower with the store read the same 60 segments every second, and never finished a flush.

**Cause.** The caller starts more requests than the class has budget for repeats, and cancels all at the first failure. The bad route fails in 2 ms and the good one answers in 10 or more, so no attempt was ever answered.
Only an answer refunds the budget, starts a detour, or ends a request's alternation between routes. So each try again sent some requests on the bad route.

**Fix.** If a node has a peer, a bulk request that has failed and gets no repeat waits one hedge delay, asks the budget again, and only then returns its failure. The requests on the other route are answered meanwhile.

**Rejected, by reading.** Not counting a cancelled attempt as a use of its route teaches only the one request that failed first, in each try.

**Cost.** While the store fails for every node and the budget is spent, a bulk request fails one hedge delay later. Requests of the log are unchanged.

**Tests.** `reads_that_their_first_failure_cancels_find_the_working_route` has 11 failed tries without the fix, and at most one with it. Both seeds pass on their own commits if the rule is switched on 9 s into the stall.
