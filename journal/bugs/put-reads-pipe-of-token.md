# `put` stored an empty value after its token had consumed the input

- **Found by** the `callers` tester, a model: `put_stores_empty_value_after_token_pipe`.
- **Symptom.** `put - --bytes --token-file /dev/stdin` replaced the row with 0 bytes and exited with 0.
- **Cause.** The token was read to the end of the pipe. Only `import` checked for that.
- **Fix.** One check covers every command that reads an input: `put`, `transaction` and `import`.
- **Test.** `put_and_transaction_refuse_the_pipe_of_their_token`.
- **Cost.** None.
