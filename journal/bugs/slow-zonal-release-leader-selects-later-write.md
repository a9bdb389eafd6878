# A time under a slow zonal leader of 0.3.0 selects later writes (open)

Found by the `periods` tester, a model: `periods/slow_machine_time_selects_later_write` with `RELEASE=1 FAULTS=put:log/ QUORUM=3 TERM_SECONDS=58 AGE_SECONDS=5.5`.

**How it shows.** A leader of 0.3.0 that is 8% slow commits only to zonal buckets for 58 s, and is killed. After the upgrade, a time selects a write that started 4.7 s later.

**Cause.** The [check of the last slot](slow-release-leader-selects-later-write.md) reads only regional slots, and the last one precedes the lag.

**Fix to try.** None was built. Counting every uncopied batch as late would refuse up to a minute after an ordinary kill of a busy zonal leader of 0.3.0.
An exact fix needs the modification time of the last zonal object in nodes, restores and copies, and makes each zonal bucket's clock one more that can be wrong.

**Test.** `known_issue_slow_zonal_leader_with_a_repeated_reading_selects_a_later_write`.
