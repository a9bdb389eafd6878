# During an upgrade, `slotdb status` said that no node leads

Found by the `user` tester, a model, and for format 1 by the `runbooks` tester, a model. Script: `user/upgrade_status_never_succeeds`.

**How it showed.** The status of a replaced follower exited with 1 while the old leader committed writes, so step 2 of the upgrade never ended.

**Cause.** A node under a leader of an older format has no session with it, and named no leader.

**Fix.** It names the holder of the lease, until that address refuses connections or the takeover is due. The first remedy, passing all addresses, failed for format 1,
whose nodes speak another client protocol.

**Test.** `upgrades::status_names_an_old_leader_only_while_it_is_active` in `slotdb-cluster`.

**Cost.** None.
