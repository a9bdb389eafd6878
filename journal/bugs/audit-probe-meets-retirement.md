# The audit's last probe failed on a retired writer id

Found by a model, in one run of `promises_hold_while_writers_are_retired_and_in_restores_of_past_positions` on an overloaded machine.

**How it showed.** `Recovery` was violated: the probe of one node ended as unknown, because its writer id was retired.

**Cause.** The test was wrong. A retirement can be in flight when the faults end, and a restarted node may not have applied the last ones. By the client's code, a write that it has had to send again
is not moved to a new id; why this one was sent again is unknown. [That outcome is documented](../../docs/operations.md#what-grows-and-its-remedy).

**Fix.** The probe is repeated for that cause alone. The node must still decide it, and no repeat starts after the same 60 s.

**Test.** None of its own; the failure was not reproduced.
