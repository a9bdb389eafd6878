# A cut-off primary kept selling after a promotion (1.5)

**Found by** a tester, a model: `mirror/cut_off_primary_sells_after_promotion`.

**Symptom.** With a mirror's defaults, both regions sold the same seat 15 s after `promote --accept-loss`.

**Cause.** A running node needed the witness only after a stall, and the promoter did nothing about the old primary.

**Fix.** [The fence](../fence-old-primary.md): a seal, a lease, or the operator's statement.

**Test.** Four tests `promotion_...` and `nodes_without_access_to_a_new_mirror_keep_serving` in `tests/cli/mirror/commands.rs`, the unit tests of `Clearance`, and five planted bugs of the commands' model.

**Cost.** See that entry.
