# The box office misled buyers about holds, limits and invalid input

Bug 6.11. Found by a tester, a model.

**How it showed.**

- With two windows and one name, a hold in one window was "Someone else took B2" in the other. So were the buyer's own purchases, and a second hold had the colour of a stranger's.
- After buying 2 tickets, a buyer could hold 5 seats, and checkout then refused them. A purchase after a hold, or a second hold, did the same.
- A quantity of 1.5 gave "quantity: Input should be a valid integer".

**Cause.** The page judged a lost seat from the public map, which names no customer. A hold was compared with the limit by its own size alone. The server forwarded pydantic's messages.

**Fix.** The page says only that the seat is no longer available, reads the customer's holds and orders, and then says who has it. The server counts bought and held tickets
before each hold and each general admission purchase, under a lock for each customer. It refuses by resolving the idempotency key, so the retry of a committed request still gets its verdict, and a refused
request cannot commit later. Each field has a message that states its rule. A name's length is also checked after normalization, which can expand it 18 times.

**Options rejected, none built.** A ceiling on the counter in the hold's transaction misses other holds, since expiry cannot decrement it. A range check makes a retry differ from its first attempt, which the
idempotency key refuses. A pool of 6 allocated rows for each customer would be exact across processes, but every later write of a hold would have to find its rows.

**Test.** In `examples/ticketing/tests`: `test_hold_counts_earlier_purchases` and the four tests after it, the last two of `test_browser.py`, the last four of `test_browser_states.py`, and the `test_invalid_` tests of `test_server.py`.

**Cost.** Two reads before each hold or general admission purchase, one of them a scan of at most 73 rows. One customer's holds and purchases run one at a time.
Simultaneous requests to two server processes can still hold more than the limit; checkout refuses the excess, as before. `test_known_issue_simultaneous_holds_on_two_servers_exceed_the_limit` shows it.
