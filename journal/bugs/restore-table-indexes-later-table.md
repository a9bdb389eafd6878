# `restore-table` gave a later table of the same name its index

Read from the code by the model that fixed `commands-write-later-table.md`. It had no script.

**How it showed.** A proxy held the request for a unique index while the destination was dropped and created again. The new table got that index.

**Cause.** `CreateIndex` names its table and has no checks, so the command could only verify the table in a separate request.

**Fix.** The operation accepts a name with a creation position, after a character that no name may have. The leader compares the position in the entry that creates the index.

**Designs that were rejected.** A new operation could reach a leader of c140838 during an upgrade, through a new follower or the inbox, and that leader cannot decode it.
Dropping the index afterwards has the same race, and a unique index rejects writes meanwhile.

**Still open.** A node of c140838 calls the pinned name invalid. The command then verifies the table and sends the plain name, as before.

**Test.** `write_targets::restore_table_creates_no_index_on_a_later_table` in `slotdb-cli`.

**Cost.** One more request for each index on nodes of c140838, and one fewer otherwise.
