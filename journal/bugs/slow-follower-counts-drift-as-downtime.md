# A slow follower's drift expired rows early after a restart

Found by the `ledger` tester, a model. Script: `ledger/slow_follower_clock_expires_rows_after_restart`.

**How it showed.** A follower's machine ran slow. It took over, all nodes restarted, and live holds expired early by its drift.

**Cause.** A follower copied the leader's log time, but copied its estimate of the store's clock only downwards. The lease that it wrote after its takeover
therefore had a store time that was behind, and the restart counted the difference as downtime.

**Fix.** A follower that moves its log time forward moves its store time as far, up to the leader's. Copying the leader's store time outright was not chosen:
a follower's more recent reading of a backward step would be lost.

**Test.** `drift_of_a_slow_follower_does_not_count_as_downtime`, which failed before the fix. The script was lost before the fix, and was not rerun.

**Cost.** No request or message.
