/** A client keeps to one database. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { Database, InvalidInputError } from "slotdb";

import { startServer, TIMEOUT_MS } from "./server.js";

test("a pinned client uses only its database", async (context) => {
  const { addresses } = await startServer(context);
  const getStatus = (options = {}) => Database.connect(addresses, { timeoutMs: TIMEOUT_MS, ...options }).getStatus();
  const databaseId = (await getStatus()).database_id;
  assert.equal((await getStatus({ databaseId })).database_id, databaseId);
  await assert.rejects(getStatus({ databaseId: "0".repeat(32) }), { name: "RefusedError", reason: "wrong_database" });
  assert.throws(() => Database.connect(addresses, { databaseId: "tickets" }), InvalidInputError);
});
