# A flush did not ask the writer of a lost segment (1.9)

Found by a tester, a model: `segments/lost_segment_stops_checkpoints_beside_its_writer`.

**How it showed.** The store lost a segment that its writer still had in memory. Checkpoints stopped, and after a rolling restart the rows were gone.

**Cause.** A flush reads only the bucket, to spare the links between nodes, and had no second source.

**Fix.** After a miss or a wrong checksum, it asks every other node and a synchronous mirror's bucket, and takes the first copy that decodes. Two more cases of the kind: a failed read dropped every cached range of its segment, which could be the last copies,
and a segment that was truncated before the requested range gave status 416, which counted as an outage.

**Tests.** `checkpoint_takes_a_lost_segment_from_a_synchronous_mirror`, `checkpoint_takes_the_values_from_the_memory_of_their_writer`, `flush_uses_the_first_intact_copy_and_waits_for_a_silent_writer`, `failed_read_keeps_the_other_cached_ranges_of_its_segment`, and the model's `IgnoreWriterCopy`.

**Cost.** None without a miss.
