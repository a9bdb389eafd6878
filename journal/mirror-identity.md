# The identity of a mirror

**Problem.** The log names a mirror by a URL, and operators reuse URLs. Testers lost writes in four ways that all confuse one bucket or mirror with another:
[1.1](bugs/node-writes-mirror-to-wrong-bucket.md), [1.2](bugs/mirror-resolves-to-primary-bucket.md), [1.6](bugs/second-add-revives-removed-mirror.md) and
[1.7](bugs/late-slot-enters-replaced-mirror.md). A store has no PUT that is conditional on another object, so no check before a write stops a process that
pauses between the two. The options below were compared by reasoning; only the chosen ones were built.

## Late writes of an earlier mirror

| Option | Result |
|---|---|
| A directory for each mirror id | Complete, but every command and node would have to resolve a pointer first, and 0.5.0 could not read such a mirror |
| Refuse a URL that the database has used before | Needs a list in the catalog, misses other databases' prefixes, and forbids the manual's procedure |
| The mirror's id in each slot | A format change. The late slot still occupies its number, so the live leader must take over again |
| Random first slot | Disjoint, but the old collector fences every lower slot, which can be the new log |
| **First slot from the time** | Late slots, fences and claims land below the floor, a case that the protocol already has. Old readers find that the floor has passed them |

A log writes at most about one slot a ms, so 16 a ms keeps each later database above the earlier ones. The time is the later of the log's and the machine's.
If both are behind, the logs are still disjoint unless the new one grows into the end of the old one, and the collector checks the object `database` anyway.

## Any database in a reused prefix

A resumed node overwrote the lease of a new database and wrote slots into its future; see [the bug](bugs/paused-node-writes-to-next-database.md).

| Option | Result |
|---|---|
| Read `database` before every write | A GET on the commit path |
| Read it every few seconds, and write only within that lease | A request for each idle node, and failed GETs would stop a leader whose PUTs work |
| **Read it after a gap of 1 s in the node's clock, or 6 s of failed requests** | Covers every kind of object, and costs nothing without a fault. The first version had 1 s for both, which would have stopped an idle leader whose GETs alone fail. It misses a request that had started before the pause, and a pause that the clock does not show |
| A first slot from the time for `serve` too | Would stop a late slot, though not a late lease or inbox object. Tried as a prototype; see below |

### The late slot in a database that `serve` creates

A prototype published an empty first checkpoint, with the slot of `get_first_slot`, just after the object `database`. With it `known_issue_late_slot_of_a_deleted_database...` passed, and so did 62 of 63 other tests of the command's maintenance, identity and servers.
The last one failed because `mirror add` found cluster version 4, apparently since a database with a checkpoint does not count as new. No other suite was run. It was not kept:

- It is unsafe as it stands. A second node can see `database` before that floor, start at slot 0 and acknowledge writes. The floor of a paused creator then discards them. That takes only two nodes that start together, which is far more common than the bug.
- The reverse order needs a protocol by which any node finishes a creation. A floor without `database` now means a lost id or an unfinished copy, and nodes of 0.5.0 refuse it too. It would need its own model check.
- By reading, a late checkpoint or inbox object would still enter the new database.

| Option for readers, compared by reading | Result |
|---|---|
| Count a slot as foreign if its epoch has no valid claim here | That is also what a replaced claim looks like, which must stop the node. And a reader applies a proven epoch's slot before it has seen the claim |
| Put the database id in each slot, and read another id as a fence | Right for slots, but every reader needs the id, nodes of 0.5.0 would still stop, and one wrong object `database` would make a whole log read as fences |

The next step is the first option with a creation that any node can finish.

## Continuing an interrupted add

| Option | Result |
|---|---|
| Refuse every witness that the setting does not name | Safe, but an add that is killed before it logs the setting cannot be repeated |
| Take up a witness that is alone in its prefix | A recursive deletion reaches `witness` last, so a removed mirror looks like that |
| Replace such a witness by one with a new id | Of two concurrent adds, a paused one can replace the witness of a running mirror |
| **Take it up only beside a floor that the seed replaces** | Writes nothing over another's object. An id that is taken up has had no checkpoint, slot or node |
