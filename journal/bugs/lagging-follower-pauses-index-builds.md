# A lagging only follower paused index builds without a bound

- **Found by** the `indexes` tester, a model, with `slow_follower_stops_index_build.py`: two nodes, clients on the leader alone, and its link to the follower at 400 kB/s.
- **Symptom.** An index of 5,000 rows was not ready after 60 s. After the fix it took 0.3 s.
- **Cause.** One flag stood for low memory and for lagging followers, and paused builds. A pause ends no lag that the build has not caused. Expiry, key retention and drops did not use the flag.
- **Fix.** Only low memory pauses a build. So that a build still yields to the followers, either condition takes away the higher background rate of an idle log.
- **Test.** `index_is_built_while_the_only_follower_lags` in `lagging_links.rs` of the simulation.
- **Cost.** A build adds its share of the log to a link that already lags. Expiry on an otherwise idle log gets 8 MB/s in place of 48 MB/s while followers or checkpoints are behind. Neither was measured.
