# Resolves timed out because each checked the retention with its own scan

Found by a developer, a model, with `slotdb-audit run --storage-profile slow` on saturated cores, as with seeds 94006 and 94025.

**How it showed.** After the last fault, up to 160 resolves of one burst got no answer in 60 s. The unresolved ones that were examined were of commits with results.
The audit counts an unresolved write as not applied, so it then reported each later read of those rows too.

**Cause.** Before a node reads results, it checks that their entry is within the retention. For an entry near or past that limit, it searched the log for the oldest retained position.
Concurrent searches shared nothing, so up to 256 read the same unarchived slots.

**Fix.** The entry's own time decides. Its lookup uses the scan that lookups share.

**Test.** `expiry_checks_of_results_share_one_scan`. It read 481,360 bytes without the fix, where one scan has 6,017.
Twenty seeds of the audit that had left writes unresolved left none afterwards, on a similarly loaded machine.

**Cost.** Results that have expired but are still stored are read before they are refused, so an unreadable archive object delays that answer until it is collected. Not timed.
The `duties` tester, a model, showed that on an idle database: `duties/expired_results_need_archive`. A log that has wholly expired is no longer read.
