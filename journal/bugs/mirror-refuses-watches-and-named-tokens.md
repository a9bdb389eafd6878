# A mirror's nodes refused HTTP watches, named tokens and the primary's id (5.9)

**Found by** a tester, a model: `views/mirror_refuses_http_watch`, `views/mirror_refuses_named_token`, `views/cli_watch_of_mirror_hangs_after_outage` and
`views/http_pinned_id_refused_after_promotion`. The watch from a later position came from reading.

| Symptom | Cause | Fix |
|---|---|---|
| An HTTP watch got 503 | Its check of the tables was a strong read | On a mirror it is a `stale` read at the watch's position |
| `slotdb watch` hung after an outage, or without `--after` | It repeated a strong read for ever | It reads the mirror's own position, and asks for `--after` |
| A named token's watches and reads of the past were refused | Its rights are checked against the published view, and a mirror published none | A mirror publishes a view that answers no `local` read |
| HTTP refused the primary's id after a promotion | Only the handshake knew the accepted ids | Both use `serves_database` |
| A watch from a position that the mirror lacked was invalid | The end of the mirror's log counted as that of the database | It waits, and is refused at its timeout |

**Wrong guess.** That a node which is current with the mirror's bucket may serve the token. A tester, a model, showed a dropped table to a new token on a lagging mirror. The mirror now
needs an entry from after the token's file last changed. The node's start in place of that time would refuse every token after a restart beside a lost primary. The comparison is
between log time and the node's clock, so the first fix still missed a drop within the clocks' difference before the grant: with the primary 1.9 s ahead, the test read the dropped row. The entry must now be later by the permitted skew of 2 s.

**Tests.** Those of `crates/slotdb-cli/tests/cli/mirror_reads.rs`.

**Cost.** Beside an idle primary, a new named token is refused on the mirror until an entry that is 2 s later.
