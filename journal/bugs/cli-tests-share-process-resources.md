# Three causes of occasional failures in the command's tests

Found in runs of `.ci/run` on a busy machine. None is a fault of the product.

| How it showed | Cause | Fix |
|---|---|---|
| 14 tests failed with "Too many open files" at a limit of 20,000, as the zonal tests started | All emulators run in the test process. A zonal scan opens about 1,200 connections, and nine tests ran such scans at once. Five reruns peaked at 4,100 to 9,300, so the sum is inferred | The zonal tests run one at a time |
| A successor could not bind the address of a stopped node | The system had given the port to another test | `Server::stop` reserves the port |
| The diagnosis of a cold cache also named a costly client | Cost includes time. The client's requests cost 62,000 bytes on a busy machine, and the documented limit is 65,536 | None. Expecting that finding whenever the report's figures reach the limit was weaker, as a second reader showed, and was undone. The test fails only if other work loads the machine for all of its 120 s |
