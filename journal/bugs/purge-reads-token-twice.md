# A purge with a token from a pipe failed after it had finished

Found by the `verdicts` tester, a model. Script: `verdicts/purge_with_piped_token_exits_1`.

**How it showed.** With `--token-file <(command)`, a complete purge ended with "a token is required".

**Cause.** The command read its token and CA files again for the connections that confirm the erasure.

**Fix.** A command reads them once.

**Test.** `security::purge_reads_a_token_from_a_pipe_once` in `slotdb-cli`.

**Cost.** None.
