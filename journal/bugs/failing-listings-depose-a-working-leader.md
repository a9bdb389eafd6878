# Failing listings deposed a working leader

Found by a tester, a model. It was a regression of [the fix of 5.4](log-stalls-beside-healthy-followers.md).

**How it showed.** While LIST failed on all nodes and one follower could not be dialled, each episode had 2 to 4 failovers.

**Cause.** The leader told that follower that it was blocked for any class of reads.

**Fix.** Listings count only while the leader's writes wait for its first one.

**Test.** `progress::follower_that_no_request_reaches_deposes_nobody_while_all_listings_fail`. The case was not run again with real processes.
