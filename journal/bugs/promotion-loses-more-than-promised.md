# A promotion lost more than was promised (1.8)

**Found by** a tester, a model: `mirror/restart_resets_maximum_lag`, `mirror/mirror_add_returns_before_catch_up` and `mirror/second_seal_omits_warning`.

**Symptom.** A restart let writes pass `--max-lag`. `mirror add` returned 26 s behind. A second `seal` said that the mirror had the whole log, although a stored insert was missing.

**Cause.** Each took the absence of a measurement for a good one. A node that had not reached the mirror counted the lag from its own checkpoint. `add` waited only for the position of its first copy. `seal` skipped the inbox if the log was already sealed, or if it could not read the setting.

**Fix.** With a maximum lag, a node refuses writes until a leader has reached the mirror, and once it has heard no leader for that time. `add` waits for the end of the log again until one wait takes at most 2 s, and exits with 4 if the waits have not become shorter for 20 s.
`seal` compares the inbox with the log after the seal, when both are final, so every run warns alike.

**Test.** `maximum_lag_holds_across_a_restart`, `addition_waits_for_the_writes_during_its_first_copy`, `every_seal_warns_of_stored_inserts_that_the_mirror_lacks`, `maximum_lag_stops_the_writes_of_a_node_without_a_leader`.

**Cost.** With `--max-lag`, writes after a restart of all nodes also wait for the takeover of the mirror's log. Until then, `lag_ms` is only a lower bound.
