# A closure's update of an absent row committed if the row was then deleted or put

- **Found by** the `connectors` tester, a model: `connectors/closure_drops_update_of_absent_row`.
- **Symptom.** A checkout committed although its hold had expired.
- **Cause.** A put or delete replaced the attempt's earlier writes of the row, and with them their requirement that it exists.
- **Fix.** It replaces only the writes that cannot fail.
- **Test.** `a_later_write_does_not_hide_the_update_of_an_absent_row` in `crates/slotdb/tests/api/closures.rs`.
- **Cost.** Such an attempt sends both mutations.
