# Mirror commands exited with 1 after an effect (2.4)

**Found by** a tester, a model: `leads/refused_mirror_remove_stops_primary` and `leads/interrupted_mirror_commands_exit_with_1`.

**Symptom.** `mirror remove` with the wrong token detached the mirror, stopped a synchronous primary, and said "refused". `mirror add` and `mirror set` said the same after their first entry.

**Cause.** The write to a bucket preceded the only request that needs the token, and later errors were passed on unchanged. `promote` and `lost-writes` did the latter too.

**Fix.** `add` and `remove` first submit a change that no leader accepts, which a node denies at once for the wrong token. Every error after the first effect is incomplete. `promote` reads the deciding witness to tell whether it has begun.

**Test.** `commands_with_the_wrong_token_change_nothing`, and three tests `interrupted_..._reports_whether_it_has_begun`, which fail each request of a command in turn.

**Cost.** One more request. Beside a lost synchronous mirror its answer is withheld, so `remove` takes 2 s longer.

**Rejected.** Checking the token by a revision that changes nothing: a primary that waits for a lost mirror gives no verdict, and that is when `remove` is needed.
