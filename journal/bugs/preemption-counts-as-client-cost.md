# A busy machine made `status` blame a client

Found by the lead developer, a model, as an occasional failure of `status_names_each_of_five_causes_and_none_in_a_healthy_cluster`.

**How it showed.** Beside a cold cache, the diagnosis also named the client as costly. It updated rows of 1 kB.

**Cause.** Cost is documented to include CPU time, but the node read the monotonic clock. A preemption of 4 ms during a load added 1 MB to its client. The scheduler's estimates cap such samples; the reported cost does not.

**Fix.** The cost clock is the thread's CPU clock. That takes a system call, so the monotonic clock extends each reading for 20 µs.

**Test.** `only_time_on_a_core_is_counted`, and the unchanged test above. It ran five times with each clock, alternately, at a load average of 90 to 190 on 32 cores:

| Clock | Durations in s | Reports at or above the limit of 65,536 bytes a request | Median |
|---|---|---|---|
| Monotonic | 113, 28, 55, 147 and failed, 122 | 195 of 211 | 125,872 |
| CPU | 26, 30, 32, 41, 39 | 1 of 11 | 51,329 |

The margin is small: a GET of a block takes real CPU time, and more on contended cores. The test also still fails if a node is starved for 120 s, which `status` then rightly reports.

**Cost.** At most one system call in 20 µs for each measuring thread. Throughput was not measured.

**Failed attempt.** See [the earlier one](cli-tests-share-process-resources.md), which changed the test.
