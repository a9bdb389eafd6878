# Python turned Ctrl-C into `InvalidInputError`

- **Found by** the `clients` tester, a model: `clients/signal_becomes_invalid_input`.
- **Symptom.** 17 of 40 workers dropped a valid batch and kept running.
- **Cause.** The encoder made a reason text of every exception of the Python code that it called.
- **Fix.** `convert_to_text` returns its refusals, and the encoder passes on what is raised. The conversions of numbers catch only their own error types.
- **Test.** `test_a_signal_during_encoding_is_not_invalid_input` in `bindings/python/tests/test_interruptions.py`.
- **Cost.** None.
