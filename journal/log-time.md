# Log time with one wrong clock, and reads that wait for it

## Problems

All three were reproduced on the release with default settings.

1. The leader used the store's clock whenever its own wall clock was more than 5 s from it. With the store's clock a day
   ahead, a row with a one-hour TTL vanished in 61 s. Log time never decreases, so expiry then froze for a day.
2. A read as of a time that the log had not reached returned the head, and later another result.
3. Log time advances only with commits. After a restart, a strong read returned a row 6.6 s past its expiry.

## The clock

| Option | Result |
|---|---|
| Trust the wall clock instead | The same fault with the other clock |
| The lower of the two | A clock that is behind freezes expiry, and its correction expires every row |
| A vote of the nodes' wall clocks | Decides nothing on one node, or for the first node after a restart |
| The median of wall clock, store and monotonic carry-forward, as absolute times | If a clock was wrong at creation, its correction gives two votes for a jump. A log that is ahead stays frozen |
| The median of how far each has advanced | Chosen. A TTL is a duration, so only durations must be right |

None of the rejected options was built; each fails on a two-line example.

No monotonic clock spans a restart of all nodes. The lease therefore holds a reading of log time, wall clock and store
clock, and the downtime is the smaller of the two elapsed times that is not negative. With one node, a clock that is behind
by less than the downtime cannot be told from the other being ahead. The choice makes rows expire late, not early.
The reading could have been a log entry, but the lease is already written each second and read at each start.

Log time can now differ from two clocks that agree. It closes up to 2 s at once and the rest at 1%, so a day takes 100 days.
Without that slew, an error of 30 s would stay for ever and as-of reads at the present would be refused. A faster slew
would shorten or extend TTLs by as much.

## Reads

| Option for expiry | Result |
|---|---|
| Hide rows by the reader's clock | A read is no longer repeatable at its position, and can disagree with a later verdict |
| Commit an entry at the start of each epoch | Misses outages, a slow load of the expiry queue and a node without a leader |
| Commit an entry every few hundred ms | An idle database pays for PUTs for ever |
| Run the read, and wait for the log only if it returned a row over 500 ms past its expiry | Chosen. A read already knew its earliest expiry, so the usual cost is one comparison |

An as-of read uses the same wait, until the log has a batch after its time. It needs no barrier any more.

## A wrong guess

The first version fixed a read's estimate of log time at its arrival. The directed simulation test showed a row returned
8.6 s late: the log was a day ahead, and the read arrived before the node had read the lease. Reads now wait until the node
has the lease or the leader's estimate.

## Found in review

- A backup or restored copy had no clock reading, so a log time that was behind jumped to real time and expired rows. The copy's lease now has the source's.
- Seed 9113 was a fault of the oracle. It took the origin from the first batch, which a pause had held for 7 s. It now picks one of the store clock's offsets.

## A sample is a range

With all clocks right, a restarted node returned a row 2 s past its expiry. One of the probe's three concurrent creates was slow, and the node
paired the object's modification time with the end of that PUT. The store then seemed to show less downtime than the wall clock, and the smaller
one counted. The simulation could not see it, because its start-up sample took no time; one node in four now gets a probe of up to 3 s.

| Option | Result |
|---|---|
| Pair the time with the create that won | Not built. The winner's reply can be the slow one, or be lost |
| Probe again until one is fast | Not built. A slow store would never start a node |
| Store the wall clock as the store's reading whenever it fits | Not built. It is exact only while the store's clock has no offset, and the lease's age needs a lower bound |
| Keep the sample's width, and let the store overrule the wall clock only with its upper end | Chosen. Exact for any constant offset of the store. The lease already holds a lower bound, so its format stays |

## Two early expiries with right clocks

The [fourth independent check](independent-check.md#the-fourth-check) compared TTLs with the clients' clock. A seat with a TTL of 1.5 s was granted again after
0.6 to 1.4 s. The holds never overlapped in log time, so no check in log time could see it, and the audit allows log time an error of seconds.

**A batch that stays open.** A batch has the time of its first entry. While the window was full, as in a takeover that one slow request holds up,
the batch stayed open, and each hold that joined it lost the batch's age. Nothing bounded that.

| Option | Result |
|---|---|
| Count a TTL from the leader's present time | Not built. It delays nothing, but an expiry would no longer follow from the log, which both checkers' models rely on |
| Give a batch the time at which it closes | Not built. Its entries were already decided at the earlier time |
| Add nothing to a batch older than twice the longest slot wait, 42 ms | Chosen. Later writes wait in their queues for the next batch, as they do behind a full one |

**The upgrade.** Earlier releases started log time at the store's clock, rounded down to a second, and never saw that they were behind. The first new
leader did, and closed 1.0 s in one step. Log time now steps forward only as far as the wall clock has gained on it since the previous reading, and slews the rest.
The first plan was to document this step, because it happens once. A hold that ends early is a wrong answer all the same.

## Restarts after a backward step of the store's clock

Seeds 20001 and 9002217 ended with log time 6.3 and 5.1 s behind, against the oracle's constant 5 s. Rows then expire late.
The first guess, that each restart loses one step, was wrong: a restart from a reading that was taken after the step loses nothing.

- **20001, one node.** The store's clock went from 2 s ahead to 2 s behind while the node was down, and the node's sample was another 2.3 s low
  after a slow probe. A wall clock that steps forward gives the same readings, so no node can do better without expiring rows early in that case.
- **9002217, two nodes.** One step of 2 s counted twice. A restarted node missed 2.8 s. The other node copied its log time, kept its own sample
  from before the step, wrote both to the lease and was killed. The next start missed 2.3 s more. This part was avoidable.

| Option | Result |
|---|---|
| Count the upper end of the sample's range | Not built. A wall clock that steps forward would expire rows up to 4 s early |
| Never resume behind the store's clock | Not built. A log time that is behind would jump with a step of the wall clock |
| Sample the store's clock at each takeover | Not built. The first lease still has the old sample, and the second restart of 9002217 resumed from that one |
| Send the leader's sample with its log time, and always use it | Not built. A follower with a sample from after the step would go back to one from before it, and take every lease for older than it is |
| Send it, and keep the lower of the two | Chosen for the double count. A node does the same with a lease whose reading is newer than its own sample |
| Derive the oracle's limit from the faults, and state it in the guarantees | Chosen for the single count |

The limit is still 5 s unless a node has started after a backward step that is small enough to pass for downtime. It is then the sum of the step and that
start's sample width, at most once for each step, plus the error of a log time that began at a wrong clock. The limit for a log time that is ahead is unchanged.

Slewing did not make the lag clearly more frequent. Of 4,000 seeds that step the store's clock, 55 ended over 2 s behind and 1 over 5 s before the
two fixes of early expiry, and 62 and 1 after them.

## A takeover before the lease was read

Seed 526281 put log time a day ahead. The database was created with the store's clock a day behind, so only the lease or a leader could tell a starting node the log time.
Its GET of the lease failed, it found the leader by a claim, and that leader died before it answered. The node took over with its estimate from the checkpoint.
A node now takes over only once it has the lease or the leader's estimate. That delays only a node that has followed for less than a round trip.

## A node that found no lease

Zonal seed 6522281 put log time a day ahead too. In a new database a node started while the store's clock was wrong, found no lease, and took that as final.
It never got the leader's estimate, and later took over with its own. An absent lease now lets the node take over, but the first lease that it finds before it leads still replaces its estimate.
