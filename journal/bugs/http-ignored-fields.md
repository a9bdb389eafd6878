# HTTP ignored the body of a DELETE, and null bounds

Found by the `interfaces` tester, a model. Script: `interfaces/http_ignored_fields`.

The `connectors` tester found the allocation again, as `connectors/allocate_null_bound_widens_range`.

**How it showed.** `DELETE /v1/tables/seats` with `{"key": 8}` dropped the table. An allocation with `"ranges": [{"prefix": null}]` took a
seat of any event.

**Cause.** Handlers without a body never looked at it, and several bounds read `null` as absent.

**Fix.** An endpoint without a body accepts only an empty one or `{}`. Every bound of an allocation or watch, and a deletion's limit,
refuses `null`.

**Test.** `ignored_input::surplus_body_or_null_bound_changes_nothing` in `slotdb-http`. The test of the OpenAPI document compares which
endpoints take a body.

**Cost.** None for a request without a body.
