# A node with TLS could abort at its exit

Found by a run of CI on a busy machine.

**How it showed.** `each_token_has_its_permissions_and_no_secret_is_logged` failed once, and then in 1 of 460 runs with 20 to 40 in parallel: after SIGTERM and a complete handover, the node ended with SIGABRT and no message.

**Cause.** Inferred from AWS-LC's source, without a core dump. Its destructor frees the global source of random numbers, and a thread that needs a seed afterwards calls `abort`. A node's threads run until the process ends, and so do those of a command's store requests.

**Fix.** `slotdb` registers a last exit handler that calls `_exit`, so no destructor runs. Joining the threads was rejected, since one may be blocked on a stalled disk or a full pipe.
A program that embeds a node or a client has its own exit, and is not covered.

**Test.** `process_ends_without_the_destructors_of_its_libraries`.
