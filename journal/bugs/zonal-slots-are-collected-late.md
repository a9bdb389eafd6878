# Zonal slots were collected late while nodes kept restarting (4.3)

Found by the `limits` tester, a model: `limits/zonal_collection_falls_behind`, which failed in some runs after [the first fix](restarts-prevent-checkpoints.md).

**How it showed.** With a kill every 1.5 s, the oldest slot was 58 to 81 s old.

**Cause.** A deletion is spread over 20 s, and each collector lived for one or two. So the garbage grew until a twentieth of it a second matched the log.

**Fix.** A process spreads its first deletion in each zonal bucket over 1 s. The oldest slot was then 10 s old, in both runs.

**Test.** Only the script.

**Cost.** One burst of deletes after each change of checkpointer. The regional bucket has none, since its log shares the limit, so its garbage still lasts longer under such restarts.
