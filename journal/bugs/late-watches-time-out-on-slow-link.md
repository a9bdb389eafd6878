# Late watches timed out on a slow link, and delayed large reads

Found by two testers, both models. Both were regressions of [the shared scan](../late-watches.md), which no release has.

**How it showed.**

- On a link of 100 Mbit/s, eight watches at different positions got 35 timeouts in 70 s, and one of them a single change.
- While one HTTP caller resumed 6,000 watches, its reads of over 256 KiB waited 10 s and failed.

**Cause.** A page waited for a whole part of 32 MiB, four parts shared the link, and the read's timeout discarded the scan. Each scan also requested 16 MiB ahead, so even its first block was late.
Each page of history queued for the connection's bytes, in the one queue that large reads use.

**Fix.** A scan ends after 1 s with a shorter index. The next then starts at its own watch's position, and requests half as much ahead as the last one got. Only one page of a connection waits for its bytes at a time.
With that alone, the 6,000 watches still got 4,383 timeouts, since each waited for the others' pages of 10,000 changes. A page now ends with the part in which it has reached 1,000.

Keeping a cancelled scan for the next read was rejected by arithmetic: each page would still take 11 s, and so end in an error.

**Tests.** `a_part_that_takes_longer_than_a_timeout_gives_pages_within_it`, `a_page_with_many_changes_ends_with_its_part` and `large_read_waits_for_one_queued_read_of_history`.

**Cost.** A node's first scan requests 4 MiB ahead, and its second 8. While scans end early, watches in one part share less.
