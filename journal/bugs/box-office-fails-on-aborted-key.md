# The box office answered 500 for a cancelled request

- **Found by** a tester, a model, as a lead without a script.
- **Symptom.** After a resolve had aborted a request's key, each retry got a 500, which the page retries without end.
- **Cause.** The example handled only commits and failed checks.
- **Fix.** An aborted verdict is a final 409 with the reason `aborted`.
- **Test.** `test_aborted_request_is_final` in `examples/ticketing/tests/test_server.py`.
- **Cost.** None.
