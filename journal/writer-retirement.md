# Deleting writer records, and a bounded abort list

## Problem

Each client that wrote once left a record for good, and each resolve left an object under `aborts/`. Neither could simply be deleted.
A missing record makes a resend look new. A missing version of the list makes a paused node think that its version is the latest.

## Writer records

| Option | Result |
|---|---|
| Delete after a timeout | A client that is paused for longer is applied twice |
| A filter of deleted ids | Exact enough, since a false hit only costs a new id, but it still grows, and an old client cannot take a new id |
| Refuse every unknown id that has no time | Breaks the built clients of the releases |
| A generation from the server in the id | A client creates ids before it connects, so each first write would be refused once |
| **The client's day in the id, and a first accepted day in the catalog** | Chosen. A wrong clock costs a round trip, or a record that stays longer |

Ids without the 32-bit marker are never retired. A random id of an old client falls into a retired day with a probability below 2^-32.

The first design was one log entry. It loses a direct insert that is acknowledged, unfolded and then retired. The retirement is therefore
an abort of a range of ids: it is listed, the inbox is searched, and only then is it sent. The simulation finds either omission, at seeds 3 and 100.

A refusal must also say whether the write was applied. The node knows that for the attempt that it holds, unless it has loaded a checkpoint since,
and the client knows whether there was an earlier attempt. Only if both say no does the write move to a new id.

## The abort list

| Option | Result |
|---|---|
| Delete old versions, and read a floor beside the next version | The two GETs are unordered, so it is safe only with a bound on their delay |
| Read the floor afterwards, or LIST | A second round trip, or the price of a PUT, for every acknowledgement |
| **One object, replaced by `If-Match`** | Chosen |

An acknowledgement still takes one GET, which now returns the list instead of 404. So the resolver shortens a list of more than 64 ids once they are decided.
A write needs the ETag of the last one, so each is followed by a GET. A store that limits writes of one key to one a second limits batches of resolves to that.

The object takes the number after the last one of format 2. A node of that format reads exactly this number before it acknowledges, and cannot decode it.
