# A late PUT of a killed restore entered its rerun

**Found by** the `recovery` tester, a model: `recovery/late_checkpoint_of_killed_restore`. A model's review of the causes found the inbox
case.

**Symptom.** The checkpoint PUT of a killed `restore` landed after the rerun. The new database adopted it as its next checkpoint and lost
every row. A late inbox PUT added a write from after the restored position.

**Cause.** A copy kept the source's checkpoint numbers, so two copies had neighbouring ones. Inbox objects were written unconditionally.

**Fix.** A copy's checkpoint number has a random gap of up to 2^44. An inbox object is written in two steps: an object without submissions
reserves the name, the run checks that it still owns the destination, and `If-Match` replaces the reservation. A late reservation is empty,
and a late replacement finds no object. The documented rerun uses a new prefix, since MinIO 2025.01.20 accepts `If-Match` for an absent
object, and a late `backup` marker cannot be made conditional.

**Rejected.** Refusing to adopt a foreign checkpoint stops all checkpoints, because its number stays occupied. Naming the inbox objects in
the checkpoint changes the format.

**Test.** `an_interrupted_restore_adds_no_write_to_a_rerun_for_an_earlier_position`.

**Cost.** Two PUTs and two GETs in the destination for each inbox object, instead of one PUT and one GET; not timed.
