# Reads fail at scale 1 on one machine

Found by the [alternated measurement](../figures-of-0.6.md) of `be2025d2`. It is open, and a regression: no read of `a85dfd4a` failed in the same series.

**How it shows.** In two of three runs of 30 s at scale 1, 353,430 and 362,056 reads failed, and seat maps had a p99 of 9.7 to 9.8 s. No write failed, and no answer was wrong.
At the same load [on separate machines](../slow-leader-on-separate-machines.md), no read failed in three runs.

**Cause.** Not traced. The guess is [read turns](../read-turns.md): on a full machine buyers may count as frequent readers, whose reads start only on the client threads while the read threads are idle.

**Next step.** Run `benchmarks/run_cases.py national-burst` with and without turns, and count the connections that get a rate limit. It has no test yet.
