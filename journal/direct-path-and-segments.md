# Route `direct` and segments

Route `direct` is meant to be the cheaper path, and is slower and costlier than the log. The plan was to make its object a [segment](segments.md), and to fold it by reference, under rules 10 and 11 of that model.
That was not built, because the measurements below leave it little to gain. They also showed a defect, which is fixed.

All are of `slotdb bench onsale` at 15,000 writes/s on an idle machine of 32 cores, as the range of three runs of 4 to 6 s. A pair is p50 / p99 in ms. No run had a violation.

## Small orders, on `brief`

| Route | Order | Hold | Visible to others, p99 | PUTs a second | PUT MB/s | For a million writes |
|---|---|---|---|---|---|---|
| `log` | 41 / 53-54 | 41 / 53-54 | 5 | 997-1,000 | 51-52 | $0.34 |
| `direct` | 85 / 114 | 41-42 / 54-55 | 36-37 | 1,342-1,347 | 54-56 | $0.47 |

With `--fault kill-after-direct-ack` on a busy machine, the slowest row was visible after 90, 133 and 302 ms. The bounds are 150 ms at p99, and 1,000 ms if the node dies.

A fold by reference changes neither difference:

- **The bill counts requests.** The slots follow the number of entries, and a folded insert is still an entry. The objects are 350 more PUTs, whatever the slots contain.
- **The acknowledgement** needs one whole PUT, of 55 ms on average, and then a GET for the abort list and the leader's proof. The log takes the first of many PUTs.

Starting slots only for the holds would, by calculation, leave about 540 PUTs a second. But the log at `--slot-interval-ms 4.15` already commits everything [in 49 / 70](folding.md) with 245.
So the log is faster at any bill. [An earlier experiment](folding.md) with references also found equal request counts.

## Orders of 2.4 kB, on `s3`

A direct insert never counted against the budget of inline values. Its fold therefore put 31 MB/s into the log, and delayed the holds.

| Direct inserts | Order | Hold | PUTs a second | PUT MB/s | For a million writes |
|---|---|---|---|---|---|
| Always inline, as before | 68-69 / 161-164 | 37-38 / 62-97 | 1,342-1,344 | 149-151 | $0.47 |
| Past the budget, in a segment and with a verdict | 60 / 120-128 | 25 / 32-33 | 1,526-1,535 | 59-61 | $0.53 |

The second is chosen. It changes no safety rule, since a direct insert could always get its verdict in place of `Stored`. Its price is that few inserts are acknowledged before their verdict under such a load, although all are answered sooner.

## What a fold by reference would add

It would replace the commit after the segment's PUT, 25 / 33 here, by a GET of 10 to 30 ms. That is about 5 ms on `s3`, and about 20 on `brief`, only above 8 MB/s of values, with the same requests. These are calculations.

Its design is in [the model](segments.md): the object outlives its fold, so a logged record must say from which time a successor lists them. The resolver, the retirement of writers, backups, seals, purges and the collector must all follow that record,
and the inbox stays for upgrades and for nodes without a leader.
