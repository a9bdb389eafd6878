/** A client waits for the mirror, and reads from its nodes. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Database, InvalidInputError } from "slotdb";

import { BINARY, startServer, TIMEOUT_MS } from "./server.js";

const PRIMARY_URL = "s3://test/db";
const MIRROR_URL = "s3://mirror/db";

test("a mirrored write is on the mirror", async (context) => {
  const emulator = await startServer(context, () => ["emulator", "--listen", "127.0.0.1:0", "--storage-profile", "s3"]);
  Object.assign(process.env, {
    AWS_ACCESS_KEY_ID: "dummy",
    AWS_SECRET_ACCESS_KEY: "dummy",
    SLOTDB_ENDPOINT: emulator.addresses,
    SLOTDB_STATE_DIRECTORY: emulator.directory,
  });
  /** @param {string} url */
  const startNode = (url) =>
    startServer(context, () => ["serve", "--bucket", url, "--listen", "127.0.0.1:0", "--no-http"]);

  const { server, addresses } = await startNode(PRIMARY_URL);
  const primary = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
  await primary.createTable("seats");
  await assert.rejects(primary.waitUntilMirrored(1), InvalidInputError);
  execFileSync(BINARY, ["mirror", "add", MIRROR_URL, "--bucket", PRIMARY_URL, "--nodes", addresses]);
  const verdict = await primary.transaction().put("seats", 1, { row: "A" }).commit();
  await primary.waitUntilMirrored(verdict.position);
  server.kill("SIGKILL");

  const node = await startNode(MIRROR_URL);
  const mirror = Database.connect(node.addresses, { timeoutMs: TIMEOUT_MS, consistency: "stale" });
  assert.deepEqual((await mirror.get("seats", 1))?.value, { row: "A" });
});
