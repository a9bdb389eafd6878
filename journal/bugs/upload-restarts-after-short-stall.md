# An advancing upload failed on a link with short stalls

- **Found by** the `callers` tester, a model: `upload_restarts_after_short_stall`.
- **Symptom.** A `put` of 1 MB at 256 kbit/s ended with an unknown outcome if the link stalled for 250 ms every 3 s.
- **Cause.** Only a download extended the ping timeout. The client left an upload after 100 ms of silence and sent it again from its start. Upload pongs that were taken for a ping's answer also lowered the measured round trip.
- **Fix.** A transfer in either direction extends the ping timeout, and an upload does so on a draining connection too. The next answer to a request ends the extension. A pong during a transfer does not lower the round trip.
- **Test.** `only_an_unanswered_long_upload_keeps_its_connection_during_a_short_silence`, `upload_on_the_old_node_keeps_its_connection_during_a_short_silence` and `an_upload_pong_does_not_shorten_the_round_trip`.
- **Cost.** A node that fails during an upload is left after as long as that upload has taken, up to 1.65 s. Small writes still leave after 100 ms.

The `commands` tester, a model, found a second cause (`commands/upload_still_fails_after_short_stall`): after placement advice, the idle new connection timed out and closed the one with the upload.
It now shares that upload's allowance (`upload_on_the_old_node_keeps_both_connections_while_their_link_stalls`).
