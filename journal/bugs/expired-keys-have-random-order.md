# A seed of the simulation did not replay identically

Found by a model, in a run of the test below.

**How it showed.** Runs of seed 18 wrote tables of different sizes.

**Cause.** `ExpiredKeys` listed its removals in the order of a hash map with a random seed.

**Fix.** It uses the project's hash map with a fixed seed.

**Test.** `seeds::a_seed_replays_identically` in `slotdb-sim`.

**Cost.** None known.
