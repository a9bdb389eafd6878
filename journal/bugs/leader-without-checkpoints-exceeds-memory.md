# A leader that could open no checkpoint grew past its memory limit

Found by a model, while adding the simulation's bound on memory beside lasting faults.

**How it showed.** Only the leader's GETs of the floor or of checkpoints failed. It kept leading, and its memory grew with every write through a follower.

**Cause.** Only an opened checkpoint releases memory, and a node's limit refuses only the writes of its own clients. The leader reported a failing kind only after a
failed load, and these writes needed no stored row.

**Fix.** The probes with which a node checks its own access count for the leader's report too. A leader whose memory is full, and that has failed to open a checkpoint
for 20 s, reports that it is blocked. A follower in the same state does not take over.

**Test.** `leader_that_cannot_open_checkpoints_is_replaced_and_bounds_its_memory`.

**Cost.** None without a fault.
