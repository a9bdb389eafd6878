# The audit's last probe failed on a retired writer id

Found by a model, in one run of `promises_hold_while_writers_are_retired_and_in_restores_of_past_positions` on an overloaded machine.

**How it showed.** `Recovery` was violated: the probe of one node ended as unknown, because its writer id was retired.

**Cause.** The test was wrong. The probe starts with today's writer id, which the audit has already retired. The client moves a refused write to a new id, but not one that became ambiguous
because its connection closed in flight. Probably the client's liveness check closed it on the overloaded machine. [That outcome is documented](../../docs/operations/operations.md#what-grows-and-its-remedy).

**Fix.** The probe is repeated for that cause alone. The node must still decide it, and no repeat starts after the same 60 s.

**Test.** None of its own; the failure was not reproduced.
