# `verify` passed while a damaged checkpoint blocked every later one

Found by the `exports` tester, a model: `exports/verify_skips_next_checkpoint`.

**How it showed.** A node died between the PUTs of a checkpoint and of the floor, and a bit of that checkpoint flipped. No checkpoint followed and `purge` never returned, but `verify` exited with 0.

**Cause.** A node must publish the checkpoint after the floor's if its object exists. `verify` started at the floor's.

**Fix.** `verify` also reads that checkpoint, with its tables and its archive. It drops an error if the floor has moved meanwhile, since the objects may then have been collected.

**Test.** `verification_names_the_damaged_objects_of_a_checkpoint_without_its_floor`, which failed without the fix.

**Cost.** Two GETs. If the checkpoint exists, the archive and the retained checkpoints are read a second time.
