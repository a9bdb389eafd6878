# `restore-table` of release 0.4.0 drops the schema and the included fields

Found by a tester, a model, on release 0.5.0. Open.

**How it shows.** The old command exits with 0, and the restored table accepts rows that its schema refused.

**Cause.** Version 3 of the client protocol lists tables without those fields, and the command copies what it sees.

**Why it is open.** The command is built. A node could only refuse such a listing, which would stop every program of 0.4.0 that lists tables at a position. Upgrade the command instead.

**Test.** `known_issue_client_of_release_0_4_0_can_tell_that_a_table_has_a_schema`.
