# The national on-sale on separate machines

## The question

On one 32-core machine, latency rises once about 22 cores are busy, and the workers alone take 10 to 13. Scale 1 collapses within a minute. That run cannot tell whether the
database has a limit of its own near 95,000 writes/s, or only lacks cores, nor what packets and each node's link cost. So:

1. Does scale 1 hold for 60 s, and scale 0.55 for ten minutes, when workers, nodes and the store have their own machines? Where does a hold's time go?
2. Do more nodes add capacity?
3. What is the slowest hold when a node fails there?

The smallest cluster that can answer: one machine carries about 60,000 packets and 300 MB a second each way. Scale 1 is about 200,000 messages a second and 750 MB/s of seat maps,
so it needs at least 6 nodes, and 12 leave room. The store's traffic needs 5 emulator shards. The workers get 20 machines of 4 cores.
