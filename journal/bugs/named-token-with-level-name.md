# A named token with the name of a level saw that level's clients

Found by the `interfaces` tester, a model. Script: `interfaces/named_token_with_level_name`.

**How it showed.** `slotdb status` showed a token named `read-write` the addresses of the clients of `read-write.token`.

**Cause.** Statistics identify a token by its name alone.

**Fix.** A node appends ` (named)` to such a name, which also separates the two in metrics. Refusing the name would not have covered existing directories.

**Test.** `token_rights::named_token_with_the_name_of_a_level_sees_only_its_own_clients` in `slotdb-cli`.

**Cost.** The metric label of such a token changes.
