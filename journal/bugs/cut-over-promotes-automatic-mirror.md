# A cut-over beside a mirror gave two databases (1.4)

**Found by** a tester, a model: `operations/cutover_promotes_automatic_mirror`.

**Symptom.** After `restore --seal-source`, the nodes of an automatic mirror promoted it, and one seat was sold in both successors.

**Cause.** The seal silences the primary, which is what those nodes wait for, and the cut-over ignored the setting.
The same kind: `seal` with another successor or none, a manual `promote` after a cut-over in any mode, a cut-over after a promotion, and `mirror remove --force`, which never looked at a witness. That left an automatic mirror to promote itself, and revived the primary of a promoted one.

**Fix.** A seal whose successor is not the mirror detaches the deciding witness first, and again if the setting at the end of the log names another mirror. The `If-Match` excludes a promotion.
`--force` marks any witness that answers, and refuses a promoted mirror. A promotion with loss refuses a mirror that a reachable primary has removed.

**Test.** `cut_over_removes_the_mirror_in_every_mode`, `cut_over_changes_nothing_unless_it_can_remove_the_mirror`, `seal_leaves_the_mirror_promotable_only_if_no_other_database_can_follow`, three tests `forced_removal_...`, and the model's `CutOverKeepsMirror`, `CutOverTrustsFirstSetting` and `ForcedRemovalSkipsWitness`.

**Cost.** Such a seal needs the witness, and every seal reads the log since the newest checkpoint once more. `--force` waits up to 5 s for each silent witness.

**Wrong guess.** The first fix recognized the mirror by its URL alone. A second tester, a model, cut over to the same URL on another server, and got two databases again.
A cut-over now always detaches: `cut_over_to_the_url_of_the_mirror_on_another_server_removes_the_mirror`. For `seal`, the mirror's URL as `--successor` still means the mirror.

**Remains.** If neither the command nor the primary reaches any witness, `--force` rests on the operator's statement that the mirror's nodes are stopped. Nothing that the primary's side can read distinguishes that case from a promotion.

**Rejected.** Refusing a cut-over while a mirror is set: `mirror remove` needs a running node, and a damaged source may have none.
