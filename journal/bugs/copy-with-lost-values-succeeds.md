# A restore or backup gave up values and exited with 0

Found by a tester of the fixes, a model. A regression: 0.5.0 failed at the segment.

**How it showed.** A copy of a stopped or sealed database waited 45 s for a lost segment, warned, and succeeded. After a flipped bit and a seal, a running node still had the values.

**Cause.** The scan did not report its decision. The sealed writer compared only sizes.

**Fix.** The copy is finished, names the segment and exits with 4. A restore whose state has none of those rows still exits with 0. A sealed writer compares the bytes.

**Tests.** `copy_that_gives_up_a_segment_is_incomplete_unless_it_needs_none_of_its_values`, and the flipped bit of `writer_of_a_sealed_database_stores_its_lost_segments_again_for_a_restore`.

**Cost.** Until it is stopped, a sealed node reads its unflushed segments every 15 s, at most 512 MiB. A restore that gives up a segment scans its tables once.
