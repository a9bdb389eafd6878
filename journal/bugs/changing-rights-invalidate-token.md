# A token whose rights kept changing was refused as not valid

- **Found by** the `callers` tester, a model: `added_rights_invalidate_token`.
- **Symptom.** Twelve `add-token` commands 0.3 s apart, which only added rights, caused 3 s of `permission_denied`.
- **Cause.** `update_grants` removed a grant that matched neither of two reads, and added one only if both had equal rights.
- **Fix.** A token that both reads list gets what both permit.
- **Rejected.** Keeping the old grant would delay a revocation. Taking the latest read would trust a file that is being rewritten.
- **Test.** `a_token_that_both_reads_list_has_the_rights_on_which_they_agree`.
- **Cost.** None.
