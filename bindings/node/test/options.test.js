/** Every option is honoured or refused. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

import { Database, InvalidInputError } from "slotdb";

import { startServer, TIMEOUT_MS } from "./server.js";

const NUMBERS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];

/**
 * The table `rows` has the keys `[42, 0]` to `[42, 9]`.
 * @param {import("node:test").TestContext} context
 */
async function startDatabase(context) {
  const { addresses } = await startServer(context, () => ["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
  /** @type {any} The tests pass arguments that the types exclude. */
  const database = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
  await database.createTable("rows");
  await NUMBERS.reduce((builder, number) => builder.put("rows", [42, number], {}), database.transaction()).commit();
  return database;
}

/** @type {(database: Database, options?: object) => Promise<unknown[]>} */
const scanNumbers = async (database, options) => (await database.scan("rows", options)).rows.map((row) => row.key[1]);

test("getters, inherited and non-enumerable properties are options", async (context) => {
  const database = await startDatabase(context);
  const fullPosition = database.lastPosition;
  class FirstRows {
    prefix = 42;
    get end() {
      return [this.prefix, 2];
    }
    formatLabel() {}
  }
  const ranges = [
    new FirstRows(),
    Object.assign(Object.create({ end: [42, 4] }), { prefix: 42 }),
    Object.defineProperty({ prefix: 42 }, "end", { value: [42, 6] }),
    runInNewContext("({ prefix: 42, limit: 2 })"),
  ];
  for (const range of ranges)
    assert.equal((await database.transaction().deleteRange("rows", range).commit()).counter, 2);
  assert.deepEqual(await scanNumbers(database, Object.create({ reverse: true, limit: 1 })), [9]);
  const past = database.withOptions(Object.create({ consistency: { atPosition: fullPosition } }));
  assert.deepEqual(await scanNumbers(past), NUMBERS);
});

test("a range deletion with an unreadable bound or limit deletes nothing", async (context) => {
  const database = await startDatabase(context);
  class MisspelledRange {
    prefix = 42;
    get stop() {
      return [42, 2];
    }
  }
  const invalidValues = [null, undefined, Number.NaN, 1.5, {}, () => 1];
  const ranges = ["start", "end", "limit"].flatMap((name) =>
    invalidValues.map((value) => ({ prefix: 42, [name]: value })),
  );
  for (const range of [new MisspelledRange(), ...ranges]) {
    await assert.rejects(async () => database.transaction().deleteRange("rows", range).commit(), InvalidInputError);
  }
  assert.deepEqual(await scanNumbers(database), NUMBERS);
});

test("a surplus argument and a closure that has not run are refused, and nothing is written", async (context) => {
  const database = await startDatabase(context);
  const position = database.lastPosition;
  const deleteRow = (/** @type {any} */ transaction) => transaction.delete("rows", [42, 0]);
  function* deleteOnIteration(/** @type {any} */ transaction) {
    yield deleteRow(transaction);
  }
  const calls = [
    () => deleteRow(database.transaction()).commit({ idempotencyKey: "a" }),
    () => database.runTransaction(deleteRow, { idempotencyKey: "a" }),
    () => database.insert("rows", 1, {}, { ttlMs: 1 }),
    () => database.runTransaction((/** @type {any} */ attempt) => attempt.replace("rows", [42, 0], {}, { ttlMs: 1 })),
    () => database.get("rows", 42, 0),
    async () => database.transaction().deleteRange("rows", { prefix: 42 }, { limit: 1 }).commit(),
    () => database.runTransaction(deleteOnIteration),
    () => database.runTransactionOnce("a", deleteOnIteration),
  ];
  for (const call of calls) await assert.rejects(call(), InvalidInputError, String(call));
  assert.equal(database.lastPosition, position);
  assert.ok(await database.get("rows", [42, 0], undefined));
});
