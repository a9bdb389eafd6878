# Two purge tests decoded a probe as a slot

Found by a developer, a model, in one run of `.ci/run`. It was a fault of the tests, and has no script.

**How it showed.** Their search of the bucket could not parse an object's name as a slot number.

**Cause.** By the code, the only other objects beside the slots are probes, which a follower stores if the leader stalls. The failed run did not print the name.

**Fix.** The search does not decode a probe. It still searches its bytes.

**Cost.** None.
