# An HTTP writer did not read its own direct insert

Found by the `limits` and `interfaces` testers, models: `limits/http_direct_insert_is_not_read_back`, `interfaces/rights_change_forgets_direct_inserts` and `interfaces/unfolded_row_etag`.

**How it showed.** After status 202, another node answered 404. After a change of the token's rights, `/v1/wait-until-folded` returned position 0. Different unfolded rows shared the ETag `"0"`.

**Cause.** The unfolded row lived in one client inside one node, and the 202 carried nothing that a caller could pass on.

**Fix.** HTTP answers every insert with its verdict, which has a position and leaves no row without a version. The shared client for direct inserts is deleted. `route=direct` and `/v1/wait-until-folded` still work.
A token in the 202 was not built: existing callers would not pass it, and the insert's position can change in a failover.

**Test.** `direct_insert_is_readable_on_every_node_at_once`.

**Cost.** HTTP has no early acknowledgement. With a healthy leader the log was already [the faster route](../folding.md). Not timed again.
