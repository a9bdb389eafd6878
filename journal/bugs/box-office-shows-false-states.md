# The box office showed states that it did not know

Found by a tester, a model, that used the page in Chromium.

**How it showed.** After a reload during an outage, sold seats were free. A late retry reported "Held D6." for a seat that another buyer had
bought. A hold did not return in a new tab. A checkout in a duplicated tab was not listed in the first. The orders of the previous name
stayed during an outage. After a restart with another `--event-id` the page was "Live" with the old count and orders.

**Cause.** The page drew its initial empty map as if it were a snapshot, took the result of a repeated write for the present state, kept its
hold only in the tab's storage, read the orders only after its own writes, and did not know which event a snapshot belonged to. A snapshot
without a general admission row kept the previous count.

**Fix.** The map is `unknown` without a live stream, and the controls are locked until the first snapshot. The server lists a customer's
active holds, for which a held row now has its `hold_id`. The page reads holds and orders again when the map changes, clears them with the
name, and checks a hold before it reports it. A snapshot names its event and always has the count. A write names its event too: its retries
would otherwise have bought tickets for the new one. Keeping the hold in `localStorage` was not built, since it fails in another browser.

**Test.** The six tests of `examples/ticketing/tests/test_browser_states.py`, which all failed on the previous page.

**Cost.** A page with a name scans the event's inventory after a change of the map, and its orders after a sale, with one request of each
kind at a time. Not timed. Whoever enters a name now gets its holds, as they already got its orders.
