# An alias hid a field that was not sampled

Found by a tester, a model, after the new planner had landed.

**How it showed.** Only one order had `coupon`. In `(SELECT sum(cents) FROM orders WHERE coupon = c.coupon)` the name meant the column of an outer `WITH` query, and the sum was that of all orders.

**Cause.** The scans checked only the names that are columns of other stored tables.

**Fix.** The binder records each unqualified name whose search passes a stored table without it. A row with that field is an error.

**Test.** `test_an_alias_does_not_hide_a_field_that_was_not_sampled`, which failed before the fix.

**Cost.** A scan also asks for such a name, as for an alias in `GROUP BY`, so an index that lacks it no longer covers the statement. A position avoids that.
