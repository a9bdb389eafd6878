# Concurrent reads of the past exceeded a node's memory

Found by the `indexes` tester, a model: `indexes/past_scans_exceed_node_memory`.

**How it showed.** Twelve scans of five rows, each over a replay of about 1 GiB, took a node to 5.8 and 6.5 GiB. The documents ask for 4 GiB.

**Cause.** One replay at a time could be large, but each oversized read then built a part of up to 512 MiB beside the others. Only the cached parts were counted.

**Fix.** A part needs the same permit. It takes it over from its oversized replay, because a read that waited between the two and timed out would start again with the replay.

**Test.** `oversized_reads_build_their_states_one_at_a_time`, which failed without the fix.

**Cost.** Oversized reads run one after the other.
