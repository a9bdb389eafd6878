# The guide's release deleted sold seats

Bug 1.13. Found by a tester, a model. Script: `adoption/guide_release_frees_sold_seats`.

**How it showed.** The guide said to release a hold with the sale's checks and `delete`. A release that arrived after the sale deleted the sold seats, and a second order bought them.

**Cause.** Those checks name only the cart, which a sold row has too. The sentence was prose, so CI never ran it.

**Fix.** The guide has a release and an extension that check the state as well. Every other recipe was read for a late, repeated or reordered request:

| Recipe | Problem | Now |
|---|---|---|
| "Remove the expiry to sell" an allocation | After an expiry it sells another buyer's hold | Refers to the guide's checks |
| A work queue checks "the lease's owner" | A worker that leases one job twice passes the check with its old lease | A new id for each lease |
| The examples of errors, in three languages | They release a seat by an unconditional delete | They check the row that they read |
| The HTTP retry loop | A 404 or 421 after a timeout ended it as "the request is wrong", although the first attempt may have committed | Only a verdict ends it after an unknown outcome |
| Exactly-once consumers "check and set `position`" | A purge raises the position, so a check for equality skips a change | Check for less |
| A cart's idempotency key | A second hold of one cart gets the first verdict | A cart's id names one hold |
| Seat maps, feeds, reports, scaling | None. `watch --limit` counts whole transactions, and an acknowledgement only raises the position | |
| The box office | None. Each hold has its own digest, which a sold row lacks, and each request its own key | |

**Test.** `.ci/examples` runs the guide, which sends a late release and a late extension and then compares the rows. It fails without the check of the state. The retry loop's page fails with the old rule.

**Cost.** None.
