# One update wrote different rows from different clients

- **Found by** the `user` tester, a model: `user/update_paths_are_reordered`.
- **Symptom.** `{"buyer.email": x, "buyer": {}}` removed the email from Python and kept it from Node.js. A keyed retry in the other language was "a different transaction".
- **Cause.** Node.js, HTTP and the command sorted the paths, and Python kept their order.
- **Fix.** `create_field_updates` sorts them for all, and refuses a path that a later one would overwrite, the only case in which the order decides a value. Keeping the caller's order was rejected: JavaScript and many JSON encoders do not keep it, and a keyed HTTP retry would have changed its hash during a rolling upgrade.
- **Test.** The conformance case `an_update_does_not_depend_on_the_order_of_its_paths`.
- **Cost.** A Python update with unsorted paths has another hash than in the earlier client, so its keyed retry must not span the client's upgrade.
