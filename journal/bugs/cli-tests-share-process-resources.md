# Three causes of occasional failures in the command's tests

Found in runs of `.ci/run` on a busy machine. The first and the last are faults of the product.

| How it showed | Cause | Fix |
|---|---|---|
| 14 tests failed with "Too many open files" at a limit of 20,000, as the zonal tests started | All emulators run in the test process. The first guess was the sum of the zonal scans, of about 1,200 connections each, but it happened again with those tests in sequence | [A limit for scans of the log](concurrent-scans-exhaust-descriptors.md). The zonal tests still run one at a time |
| A successor could not bind the address of a stopped node | The system had given the port to another test | `Server::stop` reserves the port |
| The diagnosis of a cold cache also named a costly client | Cost includes time. The client's requests cost 62,000 bytes on a busy machine, and the documented limit is 65,536 | [A CPU clock](preemption-counts-as-client-cost.md). Expecting that finding whenever the report's figures reach the limit was weaker, as a second reader showed, and was undone |
