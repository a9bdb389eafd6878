# A small value retained its segment's block (5.2)

Found by a tester, a model: `segments/scan_retains_neighbouring_segment_values`.

**How it showed.** Scans that returned 70 kB took a node past 4 GiB, where each order of 300 bytes preceded a document of 1 MB.

**Cause.** A decoded value was a slice of its decompressed block, and a block ended only after the value that filled it. Each scan therefore decompressed and held 1 MB for each row, but counted 300 bytes.

**Fix.** Every read decodes through one function, which now copies the values unless they fill half of their block. A value of a block's size also starts a new block, which any release reads.

**Test.** `small_value_neither_shares_a_block_with_a_large_one_nor_retains_its_own`.

**Cost.** One copy of each such value. A flush reads whole blocks, and copies none.
