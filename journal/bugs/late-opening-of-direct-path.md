# A late PUT left `direct-path` open for good

Found by the `ledger` tester, a model: `ledger/path_stays_open`.

**How it showed.** The opening of a killed leader landed after its successor had read the object. At the next failover without listings, ordinary writes got no verdict, 8 s after the only insert.

**Cause.** A leader that found the object closed or absent wrote nothing, so the condition of its predecessor's PUT still held.

**Fix.** [Each leader now closes it itself](absent-direct-path-hides-stored-insert.md), after which that PUT fails. A deposed leader that still runs replaces no record of a later one.

**Test.** `closing_replaces_the_record_of_a_predecessor_but_not_of_a_successor`.

**Cost.** None beyond that fix.
