# A database without its object `database` got a new id

Found by a tester, a model.

**How it showed.** The store lost `database` of a primary with a synchronous mirror, and the nodes restarted. `status` said "unmirrored", `verify` passed, `promote` reported no loss, and both regions sold one seat.

**Cause.** A node took a missing `database` for an empty prefix, and created a new id beside the log. The catalog's mirror belongs to one id, so that a restored copy does not adopt it, and no longer applied.

**Fix.** `refuse_lost_id`: a prefix that has a first slot or a floor, and then no `database`, is damaged. A node refuses it, and bucket commands treat it as a damaged id, so `restore` is the remedy.
Without that second part every command would have said "there is no database", and nothing could have read the rows.

**Test.** `a_database_without_its_id_gets_no_new_one_and_can_be_restored`.

**Cost.** Two GETs when a database is created.
