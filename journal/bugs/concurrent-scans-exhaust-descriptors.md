# Concurrent scans of the log exhausted the file descriptors

Found by a developer, a model, in runs of `.ci/run` on a loaded machine. It has no script.

**How it showed.** Tests failed with "Too many open files".

**Cause.** Each read of recent history scans the slots with its own window of GETs, and nothing limited their sum. This is inferred from the code and one capture of the sockets.

**Fix.** All scans of a client share the 512 permits of `MAX_SCAN_REQUESTS`.

**Test.** `concurrent_scans_of_the_log_share_a_limit_of_requests`.

**Cost.** Further GETs wait. Not timed.
