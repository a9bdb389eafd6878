# A full or closed standard output stopped a node's shutdown

Found by the `reports` tester, a model. Script: `reports/standard_output_blocks_shutdown`.

**How it showed.** With a full pipe, a node kept leading after SIGTERM. With a closed one, it panicked.

**Cause.** `println!` ran in the task that also receives signals, and panics on an error.

**Fix.** A separate thread prints the addresses, and logs a failure. `security init` and `add-token` return an error that says what they have already written.

**Tests.** The module `standard_output` in `slotdb-cli`.

**Cost.** One short-lived thread.
