# Schemas, included fields and subscriptions

**Problem.** A refund of `{"cents": "9800"}` committed, and broke a report much later. A sum over 50,000 indexed rows read 50,000 rows. A consumer kept its own position, and a purge could erase what it had not read.
The leader may see only a reference to a large value, so any new check had to be computed where index keys are.

| Feature | Option | Result |
|---|---|---|
| Schema | A check of its own in the sequencer, the receiving node and a background scan | Three new paths, each needing the rule that forwarded results must cover the catalog at the entry's position |
| | The client scans the existing rows | A row that is written between the scan and the change is missed |
| | **An index without entries, for which a misfit is invalid** | Chosen. No new path. It costs a read of the replaced row, as any index does, and direct tables cannot have one |
| Included fields | An error above a size | An index would make valid writes invalid |
| | **Above 1 KiB the entry has none, and that page reads its rows** | Chosen. An entry of a build also stores the row's version, since its own is the build's. Unique indexes have none: a lookup reads one row anyway |
| Subscription | A field of the catalog | Every acknowledgement would delay all strong reads, which wait for changes of the catalog |
| | **A row of an ordinary table** | Chosen. No change of the core, and a consumer can acknowledge in its own transaction. The leader reads that table when it decides a purge |

A lag in positions is never 0, because an acknowledgement is itself an entry. The lag is therefore the age of the first unacknowledged change, and a purge moves idle subscriptions forward.

The simulation's first model assumed that the entry which sets a schema also checks every row. With references that step can end early, so the model follows the logged catalog and checks that each schema in it is right.
The audit's first run passed with none of its checks of schemas or subscriptions: its table was filled with one transaction above the limit of mutations.

The purge's check was first the client's alone. A client of 0.4.0 skipped it, and it raced with the creation of a subscription. The leader now compares the stored positions,
and the client only waits and moves idle subscriptions. The existing operation became the checked one, so that old clients are checked, and `--force` got a new one.
A subscription that is created after the purge's entry checks the purge's position itself; a tester, a model, found that this first missed an explicit start.
