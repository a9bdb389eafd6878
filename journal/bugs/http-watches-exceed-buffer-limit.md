# HTTP watches held 1 to 2 GiB outside the buffer limit (5.3)

Found by a tester, a model.

**How it showed.** 500 watches with `coalesce_ms`, or 1,000 that resumed behind small changes and stopped reading, took far more than the documented 256 MiB. A read-only token sufficed.

**Cause.** The changes that waited for a coalescing interval were not counted. A page was counted by its keys and values, which are a small part of a small change's memory.

**Fix.** A change set counts with its structures and allocations. A coalescing watch grows its reservation with each page, and sends its changes early once half of the budget is taken. When it could take the whole budget, 60 and 98 of 500 watches ended with an error in two runs. With half, none did in one run.

**Not built.** Merging each page at once, which would save memory. The resume position comes from the first waiting change set, which the merge replaces.

**Tests.** `coalescing_watch_sends_its_changes_early_once_they_fill_the_buffers` and `page_of_small_changes_counts_with_its_memory`.

**Cost.** Fewer slow watches fit, and the others end with an `error` and must resume. The 4 MiB at which any client stops coalescing now count about 100 bytes more for each change.
