# `import` succeeded with no rows after its token had consumed the input

- **Found by** the `uploads` tester, a model: `cat token | slotdb import t - --token-file /dev/stdin`.
- **Symptom.** "imported 0 rows" and exit status 0.
- **Cause.** The token was read to the end of the pipe, which then looked like an empty file.
- **Fix.** `import` refuses an input that is the same pipe as `--token-file` or `--ca-certificate`.
- **Test.** `import_refuses_the_pipe_of_its_token`.
- **Cost.** None.
