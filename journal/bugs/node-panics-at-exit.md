# A node could print a panic while it exited

Found by a developer, a model, in the logs of repeated rolling restarts: 3 of about 48 exits after SIGTERM printed "A Tokio 1.x context was found, but it is being shutdown". The benchmark reported no crash.

**Cause.** The process shut its runtimes down while a storage task still polled the timer of a retry.

**Fix.** The runtimes end with the process.

**Test.** None; the race lasts microseconds. The [ten-minute run](../random-faults-at-size.md) had four such exits and no panic, which is too few to show the fix.
