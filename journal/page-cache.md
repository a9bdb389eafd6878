# The page cache

## The problem

At scale 0.3 of the [national preset](national-benchmark.md), seat maps took about 1.5 of the 5.7 cores that faced clients: 130 µs for 200 rows. No symbol was large.
A scan seeks in every layer and run, rebuilds the block of each leaf that was written, and merges row by row, and nearly each step misses the processor's cache.

The least that a seat map needs is one lookup, the rows written since the last one, and one copy of its page.

## Options

| Option | Verdict |
|---|---|
| Reuse a page while its range is unchanged | Not built. A hot section is written 5 times a second and read 4 times on each node, so by calculation under half would hit |
| Apply each batch to the cached pages | Not built. It puts work on every write, and a page would need versions for earlier snapshots |
| Keep a page in the layer of its position | Not built. It would end with the layer, but count toward sealing it |
| **Apply the layers' later writes when the page is read** | Chosen. The leaves already know their newest row, so an unchanged leaf costs one comparison |
| Scan some rows beyond the limit, so that a removal needs no new scan | Not built: a scan would read, and could fail on, values outside its page. A page keeps the rows that inserts push out |

A checkpoint discards the pages before it. That bounds the time for which a purged row is held, and those pages could not be updated anyway.

## Results

One profile of 3 s each at scale 0.3, on a busy machine, so the figures are rough. The symbols of scans, blocks and layers fell from 0.95 to 0.68 cores, while the sequencer, which had not changed, took 30% longer.
By call graphs, a scan then took about 65 µs with its misses, copies and allocations, against 130 µs estimated from symbols before. Two thirds of it are the update and the copy of the cached page.

The guess was 10 µs. Each changed row costs three dependent cache misses, the keys of each batch must still be sorted, and the page itself is cold.
The change was not timed by itself on an idle machine.
