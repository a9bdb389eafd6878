# A slow leader on separate machines

## The question

With 0.5.0, a leader that fell behind at scale 1 [stayed behind](national-on-separate-machines.md). Admission, catch-up and the clients' reconnects have changed since.
One machine cannot tell whether that ended, because scale 1 fills its cores. So: if the leader loses half of its CPU time, during the first second and again for 10 s, are all writes answered, and does the backlog drain within 5 s?

The smallest cluster that can answer is the earlier one, where 9 nodes answered only 57,500 writes/s: 12 nodes, 5 emulator shards and a checker of 8 cores each. The workers get 16 machines of 4 cores instead of 20.
