# A purge exits with 4 if keys first get a retention while it runs

Found by the `queues` tester, a model: `queues/key_retention_during_purge_exits_with_4`. It is open. [The purge's check](partial-purge-keeps-key-text.md) introduced it.

**How it shows.** The command says that the text of keys remains, although none does. The purge that it advises succeeds.

**Cause.** `end_text_expiries` takes the last expiry for one by text, also if its keys were already hashed.

**Next step.** Make every expiry after a purge wait for that record. The check stays, because without it a purge reported success with the text stored.

**Test.** `known_issue_a_full_purge_fails_its_check_if_keys_first_get_a_retention_meanwhile`.
