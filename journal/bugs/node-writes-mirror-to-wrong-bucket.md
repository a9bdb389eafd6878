# A node with a wrong endpoint wrote the mirror's slots and segments elsewhere (1.1)

**Found by** a tester, a model: `reports/peer_stores_mirror_slot_on_wrong_server`, `reports/follower_stores_mirror_segment_on_wrong_server` and
`reports/peer_writes_mirror_slot_into_primary_log`.

**Symptom.** One follower lacked `--mirror-endpoint`. It stored the leader's forwarded slots, and its own segments, on the primary's server.
`wait_until_mirrored` returned and `promote` reported no loss, but rows were gone. With equal URLs the slots entered the primary's log.

**Cause.** The log has only the mirror's URL. A node opened whatever its own settings made of it, even after it had found no witness there.

**Fix.** `require_location` reads the witness and the floor on the direct route before a node sends anything else, for itself or for a peer. The floor
tells the mirror from its third bucket, whose witness has the same bytes. A promotion checks the third bucket in the same way.

**Elsewhere.** The other requests through a peer are for the regional bucket, whose id the handshake compares, and for zonal buckets. Those have the
regional bucket's endpoint, a URL that is read from it, and the database id in their paths, so a node has no setting that redirects only them.

**Not fixed.** A follower of 0.5.0 with a wrong endpoint behaves as before until it is upgraded.

**Tests.** `follower_with_a_wrong_endpoint_forwards_no_request_to_the_mirror`, `follower_with_a_wrong_endpoint_stores_no_segment_of_the_mirror`, and
the planted bug `UseUnidentifiedMirror` in the simulation.

**Cost.** Two concurrent GETs before a process's first write to a mirror, so a new leader's first copy starts one round trip later; not timed.
