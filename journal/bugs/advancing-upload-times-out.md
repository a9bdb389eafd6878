# An upload that was advancing timed out

- **Found by** the `uploads` tester, a model: `upload_times_out_after_move`, `upload_times_out_between_segments` and `tls_upload_reconnects_without_end`.
- **Symptom.** Without a fault, a command's large write ended with an unknown outcome after its client moved to the leader, or at 128 kbit/s and less. With TLS at 48 kbit/s and less, a large write that opened its connection never arrived.
- **Cause.** The client ignored the upload pongs of a draining connection. If segments arrived over 50 ms apart, it pinged before each upload pong and took that for the ping's answer. The node sent no upload pong before the subscription, which shared a TLS record with the write.
- **Fix.** The pongs of a draining connection restart timeouts too. The node sends upload pongs in pairs, so that one answers no ping, and also during an incomplete TLS record of a client that has not subscribed. Clients of all earlier formats ignore a pong that answers no ping.
- **Rejected.** Restarting at every pong: a request that a live node never answers would not time out. A new response type: released clients could not decode it.
- **Test.** `upload_on_the_old_node_restarts_the_timeout_of_its_write`, `a_part_of_a_frame_gets_a_second_pong_since_the_first_may_count_for_a_ping` and `a_node_answers_while_the_tls_record_with_the_subscription_arrives_slowly`.
- **Cost.** One more pong per 20 ms of an upload. The time after which a client leaves a silent node is unchanged.
