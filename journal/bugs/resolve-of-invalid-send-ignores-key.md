# Resolving an invalid send denied the commit of its key

- **Found by** the `applications` tester, a model. Its script is lost.
- **Symptom.** A keyed write committed. Another send with that key had a new timestamp in its value, and timed out at a paused node. Resolving the id in its error gave `invalid` if the send had arrived, and `committed` if not. Python and Node.js dropped the verdict's message, which named the first use.
- **Cause.** `resolve_intent` consulted the key only after an abort or a rejection. A send that differs from the first is invalid, and so can a closure's attempt be, which leaves its key open. It also ignored the key once the send's own verdict was no longer retained.
- **Fix.** Every verdict but a commit leads to the key's verdict, in all interfaces, since they share that function. A verdict that is no longer retained leads to a lookup: a resolve would report a key that expired after its commit as aborted. Python and Node.js verdicts have `message`.
- **Ruled out.** An identical repeat that no longer validates, as after a drop of its table, gets the first verdict.
- **Test.** `id_of_an_invalid_send_gives_the_verdict_of_its_key` and `id_whose_verdict_is_not_retained_gives_the_verdict_of_its_key` in `crates/slotdb/tests/api/rejections.rs`, and one for the message in each package.
- **Cost.** One more commit to resolve an invalid keyed send. A program that reuses a key for an unrelated write, and then meets an unknown outcome, is told the first write's verdict, as it already was after an abort. To tell it apart, the id and the resolve would have to carry the payload's hash. A token that may not resolve keys still gets the send's own verdict, as a repeat does.

The `verdicts` tester, a model, showed that a token without `--allow-resolve` still gets `invalid` for a send that differs from its key's commit
(`verdicts/differing_send_resolves_invalid`). That was left: it is the answer that the send would have had without the fault, and the key's verdict is what that token may not read.
