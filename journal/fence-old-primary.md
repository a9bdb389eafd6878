# Fencing the old primary of an asynchronous mirror

A primary that ran on and reached no witness [kept selling after a promotion](bugs/old-primary-sells-after-promotion.md). The requirement: one database that acknowledges, while an outage of an asynchronous mirror alone stops nothing.
With two buckets and a partition between them, both cannot hold without the operator: the primary sees the same in either case. So there are three ways, and `promote` takes the first that works.

| Way | Needs | Price |
|---|---|---|
| Seal the old log | The old bucket, whose URL `mirror add` records in the object `primary` | The time of `slotdb seal`, beside the promotion's replay |
| Wait out a lease | `--witness`, cluster version 6, and clock rates within 10% | 5.5 s, beside the replay. An outage of both the mirror and the third bucket stops the primary after 5 s. So does a node whose own reads and whose leader's all fail |
| `--primary-stopped` | The operator | Without it, the refusal comes after the store's retries of up to 20 s |

A synchronous promotion uses none. With a third bucket it reads the mirror's witness once more.

On an idle, nearly empty database with the emulator's profile `brief`, `promote --accept-loss` took 1.3 s with `--primary-stopped`, 2.3 s with the seal and 6.8 s with the lease. The refusal took 20.9 s beside a closed port.
Each is one run of a debug build on a busy machine. A busy primary was not timed.

## Options

| Option | Why not |
|---|---|
| A lease from the mirror's witness alone | Every outage of the mirror would stop the primary |
| A lease of 2 s, the existing gap between proofs | Nodes read once a second on background threads, so one slow or failed read during an outage of the mirror would refuse requests. Not measured |
| The lease from the first entry of `mirror add` on | Nodes without access to the new buckets would stop 5 s into the command. The lease starts at revision 1, which the command logs once the leader has reached the mirror. A mirror of 0.5.0 at revision 0 also keeps its availability through the upgrade |
| The primary's URL in the witness or the setting | A new format of both. A separate object needs none, and a wrong one is harmless since the promoter checks the database id |
| Seal first, and raise the witness afterwards | A concurrent removal would leave no database |
| A second field for the lease in the leader's report | A proof extends the clearance only to 3 s after the last read, so the existing field already ends with the leader's lease |

## The operator's statements

`--primary-stopped` and `mirror remove --force` are [refused where the command sees that they are false](bugs/operator-statements-are-unchecked.md). No fix exists for the rest.
Take a primary without a third witness, and a partition between everything in its region and everything in the mirror's. The promoter receives the same as if that region were destroyed, and the primary the same as if the mirror's were.
If each may continue after the loss of the other, both continue in the partition. So one of them must wait, or somebody who knows more must decide. `--witness` is the first, and these flags are the second.

A paused primary renews no lease, so it passes the check. It reads a witness before its next answer (M10). Sealing it under `--primary-stopped` was rejected: that is the command without the flag.

## The model

The refusals above are checked where they can work: the promoter sees a running primary, and starts after an unmarked removal has ended. A pause of the primary during the check is outside the model.

`model_check/mirror_commands` has a promoter with and one without loss, a removal, a forced one, a second `add`, a cut-over, revocations of a deposed leader, and late responses of a witness.
It has 31,000 to 133,000 states in the manual modes and 3.7 million in mode `automatic`, and finds each of 10 planted bugs. It found no bug in the design. It omits a forced removal that marks no witness, and `--primary-stopped`, which rest on the operator.

[The first model](region-mirror.md) had rules that were never built: modes in claims, records of synchronization in the witness, a switch-over by one claim, and reads without a leader. They are deleted from it.
It now checks the copy and the two claims of a promotion on the real logs, with the product's `EpochRole::get_successor`.
