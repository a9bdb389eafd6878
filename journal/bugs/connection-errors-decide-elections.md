# A denial stopped every election, and a refusal started an upgrade

Found by the `takeover` and `upgrade` testers, both models: `takeover/no_election_while_old_address_denies` and `upgrade/refused_connection_upgrades_the_database`.

**How it showed.** No leader was elected while an HTTP server listened at the last leader's address. During an upgrade, a proxy that refused connections
for a second made a new node depose the live old leader, which cannot be undone.

**Cause.** Each denied handshake counted as a leader's activity, in any format. A refusal after a denial counted as the old leader's end, whatever the lease showed.

**Fix.** A denial counts only before an upgrade. An upgrade needs a lease timeout without any denial, renewal or new slot, and two if the address does not refuse.

**Tests.** `program_that_denies_the_handshake_at_the_address_in_the_lease_delays_no_election`,
`old_leader_that_renews_its_lease_is_kept_although_its_address_starts_to_refuse_connections` and
`old_leader_that_answers_is_kept_through_a_second_of_refusals_although_it_does_not_renew_its_lease`. Each failed before the fix.

**Cost.** The step that changes the format starts 1.2 to 1.7 s after the old leader stops, in the scripted test, and no longer within 0.5 s. An idle leader shows itself only by
its lease, once a second, so no shorter wait can tell it from a stopped one. An upgrade within format 3 is unaffected.
