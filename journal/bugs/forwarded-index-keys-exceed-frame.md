# Forwarded index keys exceeded a frame (5.5)

Found by a tester, a model: `segments/forwarded_index_keys_exceed_frame`.

**How it showed.** One transaction of 1.5 MB for a table with 16 indexes made a follower lose the leader 140 times a second.

**Cause.** A node forwards the index keys of the values that it puts into a segment. They had no limit, and 36 MB exceeded the frame, on every new link again.

**Fix.** The keys of one write end at 4 MiB. The leader loads the other values, as it does after a new index, and so gives the verdict of inline values.

**Test.** `forwarded_index_keys_fit_a_frame_and_do_not_change_the_verdict`.

**Cost.** One load on the leader for a valid transaction with over 4 MiB of index keys.
