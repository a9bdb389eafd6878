# A restored copy adopted its source's mirror

Found by a tester, a model, on release 0.5.0.

**How it showed.** A backup ran while the request of `mirror add` waited in the inbox. Its restore showed production's mirror as its own, and `mirror remove` on the copy marked that mirror as removed, so the synchronous production refused writes.

**Cause.** A restore clears the catalog's setting but copies the inbox. Nothing compared the setting's `primary_id` with the database's id.

**Fix.** The sequencer knows its database's id and refuses a setting with another `primary_id`. `Catalog::find_mirror` returns only a setting whose `primary_id` is that id. This also frees a copy that has already logged such a setting, and a backup, whose catalog has its source's.

**Rejected.** Removing the operation from the inbox during a copy. It misses the copies that exist, and a request that a client repeats at the successor of a cut-over.

**Tests.** `copy_guards::restored_copy_refuses_the_mirror_that_the_inbox_of_its_source_adds` in `slotdb-cli`, and `copy_refuses_the_setting_of_its_source_and_replaces_one_that_it_holds` in `slotdb-txn`.

**Cost.** None. No format changes.
