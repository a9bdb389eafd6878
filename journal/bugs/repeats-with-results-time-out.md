# A burst of repeated commits with results timed out

Found by the `verdicts` tester, a model. Script: `verdicts/repeats_with_results_time_out`.

**How it showed.** After a restart, about 4,500 of 12,000 repeated increments timed out on a healthy node. The release answered all within a second.

**Cause.** The fix in `verdict-repeats-purged-results.md` introduced this. Each such verdict read the newest checkpoint itself, 32 at a time.

**Fix.** One read serves every verdict that was waiting when it started, which excludes a finished purge just as well.

**Test.** `history::repeats_with_results_share_their_reads_of_the_newest_checkpoint` in `slotdb-cli`.

**What failed.** Letting verdicts wait for a running read. One stalled response then held all of them for 30 s (`retention/stalled_response_blocks_repeats`, by the `retention` tester, a model).

**Cost.** None.
