# The exactly-once recipe could not pass a change set of 1,000 rows

Found by a tester, a model, on release 0.5.0.

**How it showed.** A consumer with one mutation for each change, and one for its position, exceeded the limit of a transaction.

**Cause.** The recipe had one transaction for each change set.

**Fix.** The manual's example stores a position and an offset with each part. They are in the consumer's own row, which no acknowledgement or purge writes.

**Test.** `test_manual.py` runs the example on 1,000 changes, twice.
