# Sporadic errors delayed the replacement of a leader that cannot read

Found by the simulation: seed 9 of `candidate_whose_reads_fail_after_a_slow_period_is_replaced_among_sporadic_errors`, after unrelated changes had moved its random errors. No script.

**How it showed.** With 10% of all requests failing, a candidate whose GETs all failed stayed for 10.7 s. The test allows 9 s.

**Cause.** [The pause after a follower's failed round of probes](candidate-without-reads-stays.md) doubled until a round had no error at all. A round has six probes or more,
so nearly every second one fails at that rate, and a few in a row paused the test for seconds.

**Fix.** The pause doubles only while some kind has failed twice in a row. The evidence that a takeover needs is unchanged.

| 300 seeds of that test | Median | Over 9 s | Longest |
|---|---|---|---|
| Before | 6.6 s | 11 | 11.8 s |
| After | 6.4 s | 1 | 9.8 s |

**Test.** The one above, unchanged.

**Cost.** More probes while a leader reports a fault and the store fails sporadically. Not counted.
