# `.ci/run` took 35 minutes on a fresh machine

Found by the lead developer, a model, on 32 cores. A run with warm caches took 19 minutes, of which about 13 were tests.

**Cause.** Every download and build ran alone: the workspace three times, the bindings, two crates outside the workspace, two earlier releases and the packages of one.

**Fix.** Five jobs download, build and lint in parallel. Each script stops before its tests if `PREPARE_ONLY` is set. No test starts until all jobs have ended, and the suites still run one at a time.

The second build of the command stays. The workspace's tests enable `planted-bugs`, and the scripts must test a binary without that feature.

**Test.** The first phase ran in an empty checkout with the real installers and a stub for `cargo`. With a failing stub for `cargo clippy`, the run failed before any test. The whole run's time was not measured with this change;
`.ci/run` now prints when each step starts.

**Cost.** Clippy has a target directory of its own, the scripts need `flock`, and a build's output appears when its job has ended.
