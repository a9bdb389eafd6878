# A restarted leader fenced a missing slot instead of reporting it

Found by the simulation test `damage::missing_slot_is_reported_by_name`.

**How it showed.** With the first slot deleted, a node that restarted at its address wrote a fence there. The faster resumption of a former
leader exposed it.

**Cause.** A round announced the end of the log before its floor check, which is where a missing slot is reported. A node that needs no
lease PUT started its takeover in between.

**Fix.** A round that lacks an expected slot does not announce the end of the log.

**Test.** That test.

**Cost.** None for an intact log.
