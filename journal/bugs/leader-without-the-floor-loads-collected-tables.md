# A leader that could not read the floor kept loading collected tables

Found by seed 262 of the simulation, after new clock messages had changed its timing.

**How it showed.** Only the leader's GETs of the floor failed. Writes that needed a stored row got no verdict, and no follower took over.

**Cause.** The leader stayed on an old checkpoint, whose tables were collected. A failed load started a probe of the tables alone, which
succeeded, so the leader never reported that it was blocked.

**Fix.** A failed load also starts a probe of the floor.

**Test.** `leader_that_cannot_read_the_floor_is_replaced_once_its_tables_are_collected`.

**Cost.** At most one more GET in each store timeout while loads fail. Not timed.
