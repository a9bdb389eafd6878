# A stored insert entered a later table of the same name

Found by the `limits` tester, a model: `limits/stored_insert_enters_later_table`.

**How it showed.** An insert was acknowledged and its inbox object was damaged. The table was dropped and created again, and a delayed first copy, which has no table id, entered the new table.

**Cause.** A search with an unreadable object counted as complete, and released the name. A `CreateTable` that a search had found was never held at all.

**Fix.** An acknowledged insert is now [sequenced before any later drop](../direct-insert-reservations.md), so the late copy is a duplicate. If its object is unreadable, the name stays held until the object
is repaired or deleted. A found `CreateTable` waits like a forwarded one.

**Test.** `name_of_a_direct_table_is_reused_only_after_a_later_search_of_every_object`.

**Cost.** Reusing a name waits for the repair. Not timed.
