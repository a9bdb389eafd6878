# `setSchema` with a class instance removed the schema

Bug 2.8. Found by a tester, a model. Script: `views/node_set_schema_removes_schema`.

**How it showed.** The call succeeded, the table had no schema, and a row that did not fit committed.

**Cause.** The method had its own test for a plain object, which every class instance passed. `Object.entries` omits getters of a prototype, and no fields mean "remove".

**Fix.** It uses the test that row values use, refuses hidden properties, and throws `InvalidInputError` like every other method, where it threw `TypeError`.
That test took a prototype without a parent for `Object.prototype` of another realm, also if it had hidden properties; it no longer does. The other arguments that are objects are options, which read inherited properties, or go through that test.

**Test.** "a schema whose fields would be ignored is refused, and the earlier one stays" in `client.test.js`.

**Cost.** None.
