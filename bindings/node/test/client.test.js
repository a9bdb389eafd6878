/** What is specific to Node.js: conversions, errors, the event loop and worker threads. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Worker } from "node:worker_threads";

import { Database, InvalidInputError, OutcomeUnknownError, RefusedError } from "slotdb";

import { BINARY, startServer, TIMEOUT_MS } from "./server.js";

const SERVE_ARGUMENTS = ["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"];

/** @param {import("node:test").TestContext} context */
async function startDatabase(context) {
  const { server, addresses } = await startServer(context, () => SERVE_ARGUMENTS);
  const database = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
  await database.createTable("rows");
  return { server, addresses, database };
}

test("concurrent requests each get their own result", async (context) => {
  const { database } = await startDatabase(context);
  const keys = Array.from({ length: 3000 }, (_, key) => key);
  await Promise.all(keys.map((key) => database.insert("rows", key, key)));
  assert.deepEqual(await Promise.all(keys.map(async (key) => (await database.get("rows", key))?.value)), keys);
  const addOne = () =>
    database.runTransaction(async (transaction) => {
      transaction.put("rows", 0, Number((await transaction.get("rows", 0))?.value) + 1);
    });
  await Promise.all([addOne(), addOne(), addOne(), addOne()]);
  assert.equal((await database.get("rows", 0))?.value, 4);
});

test("the string of a Date sorts by time in an index and in a check", async (context) => {
  const { database } = await startDatabase(context);
  const dates = [0, 999, 1000].map((timeMs) => new Date(timeMs).toISOString());
  await database.createIndex("rows", "by_time", ["at"]);
  for (const at of dates) await database.transaction().put("rows", ["event", at], { at }).commit();
  const { rows } = await database.scan("rows", { index: "by_time", start: dates[1] });
  assert.deepEqual(
    rows.map((row) => row.key[1]),
    ["1970-01-01T00:00:00.999Z", "1970-01-01T00:00:01.000Z"],
  );
  const check = database.transaction().checkField("rows", ["event", new Date(0).toISOString()], "at", "<", dates[1]);
  assert.ok((await check.commit()).committed);
});

test("update and replace in a closure keep the expiry", async (context) => {
  const { database } = await startDatabase(context);
  const options = { ttlMs: 600_000 };
  await database.transaction().put("rows", 1, { cart: 7 }, options).put("rows", 2, 7, options).commit();
  const expiresAtMs = (await database.get("rows", 1))?.expiresAtMs;
  const ownRows = await database.runTransaction((transaction) => {
    transaction.update("rows", 1, { "owner.id": 8 }, { remove: ["cart"] });
    transaction.replace("rows", 2, { cart: 8 });
    transaction.update("rows", 2, { paid: true });
    return transaction.scan("rows");
  });
  const expected = [{ owner: { id: 8 } }, { cart: 8, paid: true }].map((value) => [value, expiresAtMs]);
  for (const rows of [ownRows, (await database.scan("rows")).rows]) {
    const contents = rows.map((row) => [row.value, row.expiresAtMs]);
    assert.deepEqual(contents, expected);
  }
  const replacement = database.runTransaction((transaction) => transaction.replace("rows", 3, 1));
  await assert.rejects(replacement, InvalidInputError);
});

test("a value is copied when it is added, and large numbers keep their type", async (context) => {
  const { database } = await startDatabase(context);
  const value = { count: 1, float: 1e20, integer: 10n ** 20n };
  const page = await database.scan("rows");
  const builder = database.transaction().checkRangeUnchanged(page).put("rows", 1, value, { ttlMs: 600_000 });
  value.count = 2;
  const { position } = await builder.commit();
  assert.equal((await builder.commit()).failedCheck?.reason, "range_changed");
  await database
    .transaction()
    .setExpiry("rows", 1, null)
    .update("rows", 1, {}, { remove: ["count"] })
    .commit();
  const past = await database.withOptions({ consistency: { atPosition: position } }).get("rows", 1);
  assert.deepEqual([past?.value, typeof past?.expiresAtMs], [{ ...value, count: 1 }, "number"]);
  assert.equal((await database.get("rows", 1))?.expiresAtMs, null);
  assert.deepEqual(await database.listTables(), [{ name: "rows", direct: false, indexes: [], declaredFields: {} }]);
});

test("a scan of several pages is one result, and every kind of row has the same fields", async (context) => {
  const { database } = await startDatabase(context);
  const expected = [];
  // A page ends after 4 MiB.
  for (let number = 1; number < 16; number++) {
    const key = [number, Buffer.from([0, number])];
    const value = number % 2 ? String(number).repeat(500_000) : Buffer.alloc(500_000, number);
    const { position } = await database.transaction().put("rows", key, value).commit();
    expected.push({ key, value, version: position, expiresAtMs: null });
  }
  const page = await database.scan("rows");
  assert.deepEqual(page, { rows: expected, position: database.lastPosition });
  assert.ok((await database.transaction().checkRangeUnchanged(page).put("rows", 0, 0).commit()).committed);
  assert.ok(!(await database.transaction().checkRangeUnchanged(page).commit()).committed);
});

test("exact integers are told from text and fractions that look like them", async (context) => {
  const { database } = await startDatabase(context);
  const limit = Number.MAX_SAFE_INTEGER;
  const value = {
    text: ['\\", 90071992547409930', "\\", "#"],
    numbers: [limit, -limit, 2n ** 53n, -(2n ** 53n), 0.1234567890123456, 1e-17],
    ["__proto__"]: 2n ** 64n,
  };
  await database.insert("rows", 1, value);
  assert.deepEqual((await database.get("rows", 1))?.value, value);
  await database.insert("rows", 2, { converted: { toJSON: () => 2n ** 60n } });
  assert.deepEqual((await database.get("rows", 2))?.value, { converted: 2n ** 60n });
});

test("input that would be changed or ignored is invalid", async (context) => {
  const { database } = await startDatabase(context);
  const calls = [
    () => database.insert("rows", 2 ** 53, 1),
    () => database.insert("rows", "\ud800", 1),
    () => database.insert("rows", 1, undefined),
    () => database.insert("rows", 1, Number.NaN),
    () => database.insert("rows", 1, { nested: Buffer.from("a") }),
    () => database.insert("rows", 1, new Map([[1, 2]])),
    // @ts-expect-error
    () => database.transaction().put("rows", 1, 1, { ttl: 5 }).commit(),
    // @ts-expect-error
    () => database.scan("rows", { prefx: 1 }),
    () => Database.connect(/** @type {any} */ (undefined)),
    // @ts-expect-error
    () => Database.connect("127.0.0.1:1", { timeout: 1 }),
  ];
  for (const call of calls) await assert.rejects(async () => call(), InvalidInputError, String(call));
  assert.deepEqual((await database.scan("rows")).rows, []);
});

test("closing a watch ends its pending read, and a new watch resumes", async (context) => {
  const { database } = await startDatabase(context);
  const watch = database.watch("rows", { after: database.lastPosition });
  const pendingRead = watch.readChangeSet();
  watch.close();
  const { position } = await database.transaction().put("rows", 1, 1).commit();
  assert.equal(await pendingRead, null);
  assert.equal((await database.watch("rows", { after: watch.resumePosition }).readChangeSet())?.position, position);
});

test("a watch starts with a snapshot and coalesces fields, and a view has own writes", async (context) => {
  const { database } = await startDatabase(context);
  const put = (/** @type {number} */ a) => database.transaction().put("rows", [1, 2], { a, b: 0 }).commit();
  await put(0);
  const watch = database.watch("rows", { snapshot: true, fields: ["a"], coalesceMs: 50 });
  const view = database.view("rows", { prefix: [1, 2], fields: ["a"] });
  const readChanges = async () => (await watch.readChangeSet())?.changes.map((change) => change.value);
  assert.deepEqual(await readChanges(), [{ a: 0 }]);
  for (const a of [1, 2, 3]) {
    await put(a);
    assert.deepEqual(
      (await view.readRows()).rows.map((row) => row.value),
      [{ a }],
    );
  }
  assert.deepEqual(await readChanges(), [{ a: 3 }]);
  view.close();
  await assert.rejects(view.readRows(), InvalidInputError);
  assert.throws(() => database.watch("rows", {}), /either after or snapshot/);
});

test("the resume position of a waiting watch follows writes outside its range", async (context) => {
  const { database } = await startDatabase(context);
  const watch = database.watch("rows", { prefix: 1, after: database.lastPosition });
  const pendingReads = [watch.readChangeSet(), watch.readChangeSet()];
  const put = async (/** @type {number} */ key) => (await database.transaction().put("rows", key, 0).commit()).position;
  const unwatchedPosition = await put(2);
  while (watch.resumePosition < unwatchedPosition) await new Promise((resolve) => setTimeout(resolve, 10));
  const expectedPositions = [await put(1), await put(1)];
  const positions = (await Promise.all(pendingReads)).map((changeSet) => changeSet?.position);
  assert.deepEqual(positions, expectedPositions);
});

test("a scan and a watch continue after an outage", async (context) => {
  const { server, database } = await startDatabase(context);
  const after = database.lastPosition;
  await database.insert("rows", 1, 1);
  server.kill("SIGSTOP");
  const handle = database.withOptions({ timeoutMs: 500 });
  // The signal takes effect asynchronously.
  while (await handle.getStatus().catch(() => null));
  const iterators = [handle.scanPages("rows"), handle.watch("rows", { after })[Symbol.asyncIterator]()];
  await Promise.all(iterators.map((iterator) => assert.rejects(iterator.next(), RefusedError)));
  server.kill("SIGCONT");
  for (const iterator of iterators) {
    let result;
    while (!result) result = await iterator.next().catch((error) => assert.ok(error instanceof RefusedError));
    assert.equal((result.value?.rows ?? result.value?.changes)?.length, 1);
  }
});

test("a large change set is decoded in parts, and a watch that loses one keeps failing", async (context) => {
  const { database } = await startDatabase(context);
  const keys = Array.from({ length: 16 }, (_, key) => key);
  for (const key of keys) await database.insert("rows", key, "a".repeat(1_000_000));
  const after = database.lastPosition;
  await database.transaction().deleteRange("rows", { prefix: [] }).commit();
  await database.insert("rows", 0, 0);
  const parseJson = JSON.parse;
  // Stands for the engine's limit of 512 MiB on a string.
  let maxLength = 8_000_000;
  context.mock.method(JSON, "parse", (/** @type {string} */ text) => {
    if (text.length > maxLength) throw new RangeError("Invalid string length");
    return parseJson(text);
  });
  const changeSet = await database.watch("rows", { after, previous: true }).readChangeSet();
  assert.deepEqual(
    changeSet?.changes.map((change) => change.previous?.key[0]),
    keys,
  );
  maxLength = 1000;
  const watch = database.watch("rows", { after, previous: true });
  for (const read of [watch.readChangeSet(), watch.readChangeSet()]) await assert.rejects(read, RangeError);
  assert.equal(watch.resumePosition, after);
});

test("a closure's large scan and its own large writes are decoded in parts", async (context) => {
  const { database } = await startDatabase(context);
  const keys = Array.from({ length: 16 }, (_, key) => key);
  const value = "a".repeat(1_000_000);
  for (const key of keys) await database.insert("rows", key, value);
  const parseJson = JSON.parse;
  context.mock.method(JSON, "parse", (/** @type {string} */ text) => {
    // Stands for the engine's limit of 512 MiB on a string.
    if (text.length > 12_000_000) throw new RangeError("Invalid string length");
    return parseJson(text);
  });
  await database.runTransaction(async (transaction) => {
    const scannedKeys = (await transaction.scan("rows")).map((row) => row.key[0]);
    assert.deepEqual(scannedKeys, keys);
    transaction.put("rows", 0, value);
    const rows = await transaction.getMany(keys.map((key) => ["rows", key === 7 ? "absent" : 0]));
    assert.ok(keys.every((key) => (key === 7 ? rows[key] === null : rows[key]?.value === value)));
  });
});

test("a write to a paused node is unknown and resolvable", async (context) => {
  const { server, database } = await startDatabase(context);
  server.kill("SIGSTOP");
  const shortTimeoutHandle = database.withOptions({ timeoutMs: 500 });
  let key = 0;
  /** @type {unknown} */
  let error;
  // The signal takes effect asynchronously.
  while (error === undefined) await shortTimeoutHandle.insert("rows", ++key, 1).catch((cause) => (error = cause));
  server.kill("SIGCONT");
  assert.ok(error instanceof OutcomeUnknownError);
  assert.equal((await database.resolveIntent(error.intentId)).committed, (await database.get("rows", key)) !== null);
});

test("the verdict of an invalid write has its message", async (context) => {
  const { database } = await startDatabase(context);
  await assert.rejects(database.transaction({ idempotencyKey: "pay" }).put("absent", 1, 1).commit(), /"absent"/);
  for (const verdict of [await database.lookupKey("pay"), await database.resolveKey("pay")]) {
    assert.match(verdict?.message ?? "", /"absent"/);
  }
  assert.equal((await database.transaction().put("rows", 1, 1).commit()).message, null);
});

test("a strong snapshot covers other rows", async (context) => {
  const { database } = await startDatabase(context);
  await database.createTable("orders", { direct: true });
  await database.withOptions({ route: "direct" }).insert("orders", 2, "stored");
  const { position } = await database.withOptions({ consistency: "strong_snapshot" }).scan("orders", { prefix: 1 });
  assert.ok(await database.withOptions({ consistency: { atPosition: position } }).get("orders", 2));
});

test("a worker thread can be terminated with requests in flight", async (context) => {
  const { addresses, database } = await startDatabase(context);
  const script = `import(${JSON.stringify(import.meta.resolve("slotdb"))}).then(async ({ Database }) => {
    const { parentPort, workerData } = require("node:worker_threads");
    const database = Database.connect(workerData);
    for (;;) parentPort.postMessage(await database.transaction().increment("rows", 1, "count").commit());
  })`;
  const worker = new Worker(script, { eval: true, workerData: addresses });
  await once(worker, "message");
  await worker.terminate();
  assert.ok((await database.transaction().checkExists("rows", 1).commit()).committed);
});

test("TLS and tokens", async (context) => {
  const { addresses, directory } = await startServer(context, (directory) => {
    execFileSync(BINARY, ["security", "init", directory]);
    return [...SERVE_ARGUMENTS, "--security-directory", directory];
  });
  const [caCertificatePem, token] = ["ca.pem", "admin.token"].map((name) =>
    readFileSync(`${directory}/${name}`, "utf8").trim(),
  );
  assert.ok(
    (await Database.connect(addresses, { caCertificatePem, token, timeoutMs: TIMEOUT_MS }).createTable("rows")) > 0,
  );
  const denied = Database.connect(addresses, { caCertificatePem, token: "unknown", timeoutMs: TIMEOUT_MS }).getStatus();
  await assert.rejects(denied, { name: "RefusedError", reason: "permission_denied" });
});

test("the retention is read as it was set", async (context) => {
  const { database } = await startDatabase(context);
  await database.setRetention({ historyMs: 60_000 });
  assert.equal((await database.getRetention()).history_ms, 60_000);
});

test("a schema whose fields would be ignored is refused, and the earlier one stays", async (context) => {
  const { database } = await startDatabase(context);
  await database.setSchema("rows", { cents: "integer" });
  class Schema {
    get cents() {
      return "integer";
    }
  }
  const hiddenField = { cents: { value: "integer" } };
  const schemas = [
    new Schema(),
    Object.create({ cents: "integer" }),
    Object.create(Object.create(null, hiddenField)),
    Object.defineProperties({}, hiddenField),
    new Map([["cents", "integer"]]),
    [],
    undefined,
  ];
  for (const schema of schemas) {
    await assert.rejects(database.setSchema("rows", schema), { name: "InvalidInputError", message: /plain object/ });
  }
  assert.deepEqual((await database.listTables())[0]?.declaredFields, { cents: "integer" });
});

test("a schema, included fields and a subscription are listed", async (context) => {
  const { database } = await startDatabase(context);
  await database.setSchema("rows", { cents: "integer" });
  await database.createIndex("rows", "by_event", ["event"], { include: ["cents"] });
  await assert.rejects(database.insert("rows", 1, { cents: "9800" }), /must have the type integer/);
  const [table] = await database.listTables();
  assert.deepEqual([table?.declaredFields, table?.indexes[0]?.includedPaths], [{ cents: "integer" }, ["cents"]]);
  await database.openSubscription("feed", ["rows"]);
  const { position } = await database.transaction().put("rows", 1, { cents: 9800 }).commit();
  await database.acknowledgeSubscription("feed", position);
  const expected = { name: "feed", tables: ["rows"], position, lagMs: 0, error: null };
  assert.deepEqual(await database.listSubscriptions(), [expected]);
  await database.dropSubscription("feed");
});
