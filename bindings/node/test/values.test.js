/** Every value and argument arrives exactly, or is refused with its path and its type. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { parse as parseQuery } from "node:querystring";
import { test } from "node:test";
import { runInNewContext } from "node:vm";

import { Database, ExactNumber, InvalidInputError } from "slotdb";

import { BINARY, startServer, TIMEOUT_MS } from "./server.js";

const AMOUNT = "1234567890123.123456789";

/** @param {import("node:test").TestContext} context */
async function startDatabase(context) {
  const { addresses } = await startServer(context, () => ["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
  /** @type {any} The tests pass arguments that the types exclude. */
  const database = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
  await database.createTable("rows");
  /** @param {string[]} commandArguments */
  const runCommand = (...commandArguments) => String(execFileSync(BINARY, [...commandArguments, "--nodes", addresses]));
  return { database, runCommand };
}

/**
 * @param {() => unknown} call
 * @param {string} expectedPrefix
 */
async function assertInvalid(call, expectedPrefix) {
  await assert.rejects(
    async () => call(),
    (error) => {
      assert.ok(error instanceof InvalidInputError, String(error));
      assert.ok(error.message.startsWith(expectedPrefix), `"${error.message}" must start with "${expectedPrefix}"`);
      return true;
    },
    expectedPrefix,
  );
}

test("a part without a JSON form is refused with its path and its type", async (context) => {
  const { database } = await startDatabase(context);
  const instances = [
    ...[new ArrayBuffer(1), new Blob(["a"]), Promise.resolve(1), new Error("declined"), /a/, new Map(), new Set()],
    ...[new Float64Array(1), new DataView(new ArrayBuffer(1)), Object(1), Object("a"), Object(1n), new WeakMap()],
    ...[
      new URLSearchParams("a=1"),
      new (class Order {
        total = 1;
      })(),
    ],
  ];
  const cases = [
    ...instances.map((instance) => [instance, `: the type ${instance.constructor.name} has no JSON form`]),
    [undefined, ": the type undefined"],
    [Symbol("a"), ": the type symbol"],
    [() => 1, ": the type function"],
    [new Date("31/12/2027"), ": the Date is invalid"],
    [Number.NaN, ": the number NaN"],
    [-Infinity, ": the number -Infinity"],
    ["\\\ud800", ": a string contains a lone surrogate"],
    [{ "\udc00": 1 }, ": a string contains a lone surrogate"],
    [{ file: Buffer.from("a") }, '["file"]: the type Buffer'],
    [{ coupon: undefined }, '["coupon"]: the type undefined'],
    [new Array(1), "[0]: the type undefined"],
    [Object.assign([1], { total: 1 }), '["total"]: a JSON array has no named properties'],
    [{ [Symbol("id")]: 1 }, ": the key Symbol(id) is a symbol"],
    [{ toJSON() {} }, ": the type undefined"],
    [{ toJSON: () => null }, ": the Object is invalid: its toJSON returned null"],
    [Object.create({ inherited: 1 }), ": the type Object"],
  ];
  for (const [part, expected] of cases) {
    await assertInvalid(() => database.insert("rows", 1, part), `value${expected}`);
    await assertInvalid(() => database.transaction().put("rows", 1, { a: [0, part] }), `value["a"][1]${expected}`);
    await assertInvalid(() => database.transaction().update("rows", 1, { a: part }), `fields["a"]${expected}`);
    await assertInvalid(() => database.transaction().checkField("rows", 1, "a", "==", part), `operand${expected}`);
    /** @param {any} transaction */
    const putPart = (transaction) => transaction.put("rows", 1, part);
    await assertInvalid(() => database.runTransaction(putPart), `value${expected}`);
  }
  const deepestValue = JSON.parse("[".repeat(64) + "]".repeat(64));
  await assertInvalid(
    () => database.insert("rows", 1, [deepestValue]),
    `value${"[0]".repeat(64)}: the value has a cycle`,
  );
  assert.deepEqual((await database.scan("rows")).rows, []);
  assert.ok((await database.insert("rows", 1, deepestValue)).accepted);
});

test("an argument that would be ignored or defaulted is refused by name", async (context) => {
  const { database } = await startDatabase(context);
  const start = () => database.transaction();
  /** @type {[() => unknown, string][]} */
  const cases = [
    [() => start().setExpiry("rows", 1, undefined), "ttlMs must be"],
    [() => start().put("rows", 1, 1, 600_000), "options must be an object, not number 600000"],
    [() => start().put("rows", 1, 1, new Map([["ttlMs", 1]])), "options must be an object, not Map"],
    [() => start().put("rows", 1, 1, { ttlMs: 0.5 }).commit(), "ttl_ms: invalid type: floating point"],
    [() => start().put("rows", 1, 1, { ttlMs: Number.NaN }), "ttl_ms: the number NaN"],
    [() => start().update("rows", 1, undefined), "fields must be an object"],
    [() => start().increment("rows", 1, "count", undefined), "delta must be"],
    [
      () =>
        start()
          .increment("rows", 1, "count", 2 ** 53)
          .commit(),
      "delta: invalid type: floating point",
    ],
    [() => start().increment("rows", 1, "count", -1, 0), "options must be an object"],
    [() => start().increment("rows", 1, "count", -1, { flor: 0 }), "flor is not an option"],
    [() => start().increment("rows", 1, "count", -1, { floor: "0" }).commit(), "floor: invalid type: string"],
    [() => start().checkUnchanged("rows", 1, undefined), "row must be an object"],
    [() => database.get("rows", [1, undefined]), "key[1] must be"],
    [() => database.getMany([["rows", 42, "A"]]), "keys[0] must be a [table, key] pair"],
    [() => database.getMany({ rows: 1 }), "keys must be iterable"],
    [() => database.scan("rows", 42), "options must be an object"],
    [() => database.scan("rows", { limit: "1" }), "limit: invalid type: string"],
    [() => database.createTable("orders", true), "options must be an object"],
    [() => database.listConflicts({ afer: 1 }), "afer is not an option"],
  ];
  for (const [call, expected] of cases) await assertInvalid(call, expected);
  assert.deepEqual((await database.scan("rows")).rows, []);
});

test("changing one field keeps the digits of the others", async (context) => {
  const { database, runCommand } = await startDatabase(context);
  const fields = `"amount":${AMOUNT},"tiny":1e-400,"rate":0.1,"id":18446744073709551617`;
  runCommand("put", "rows", "1", `{${fields},"state":"open"}`);
  const { value } = await database.get("rows", 1);
  assert.deepEqual([value.amount, value.rate, +value.amount], [new ExactNumber(AMOUNT), 0.1, Number(AMOUNT)]);
  const write = database.transaction().checkField("rows", 1, "amount", "==", value.amount);
  assert.ok((await write.put("rows", 1, { ...value, state: "paid" }).commit()).committed);
  assert.ok(runCommand("get", "rows", "1").includes(`{${fields},"state":"paid"}`));
  await database.createIndex("rows", "by_amount", ["amount"]);
  for (const [prefix, rowCount] of [
    [value.amount, 1],
    [Number(AMOUNT), 0],
  ]) {
    assert.equal((await database.scan("rows", { index: "by_amount", prefix })).rows.length, rowCount);
  }
  assert.throws(() => new ExactNumber('1,"admin":true'), InvalidInputError);
});

test("every number reads as the same number", async (context) => {
  const { database } = await startDatabase(context);
  const bits = BigUint64Array.from({ length: 20_000 }, (_, index) => BigInt(index) * 0x9e3779b97f4a7c15n);
  // These lie halfway between two shortest forms.
  const ties = Array.from({ length: 800 }, (_, index) => 2 ** (44 + (index % 8)) + Math.floor(index / 8) / 8);
  const powers = Array.from({ length: 2098 }, (_, index) => 2 ** (index - 1074));
  const numbers = [...new Float64Array(bits.buffer), ...ties, ...powers, -0, 1e23].filter(Number.isFinite);
  await database.insert("rows", 1, numbers);
  assert.deepEqual((await database.get("rows", 1)).value, numbers);
});

test("-0 keeps its sign in a value, and counts as the integer 0", async (context) => {
  const { database } = await startDatabase(context);
  const write = database.transaction().put("rows", -0, { count: -0, balance: -0 });
  assert.ok(
    (await write.increment("rows", 0, "count", -0, { floor: -0 }).increment("rows", 0, "count").commit()).committed,
  );
  assert.deepEqual((await database.get("rows", 0)).value, { count: 1, balance: -0 });
});

test("values outside the fast path have the text of JSON.stringify", async (context) => {
  const { database, runCommand } = await startDatabase(context);
  const value = {
    url: new URL("file:///a"),
    query: parseQuery("a=1&__proto__=2"),
    foreign: runInNewContext("({ list: [1, { a: null }] })"),
    text: "\\ud800 😀\u2028\n",
    ["__proto__"]: { toJSON: 1 },
    2: 1e-7,
  };
  await database.insert("rows", 1, value);
  assert.ok(runCommand("get", "rows", "1").includes(JSON.stringify(value)));
});

test("a dropped index and table do not exist", async (context) => {
  const { database } = await startDatabase(context);
  await database.createIndex("rows", "by_cart", ["cart"]);
  const position = await database.dropIndex("rows", "by_cart");
  await assert.rejects(database.scan("rows", { index: "by_cart" }), /does not exist/);
  assert.ok((await database.dropTable("rows")) > position);
  await assert.rejects(database.dropTable("rows"), InvalidInputError);
});

test("a Date is refused wherever it could be compared with the string of another client", async (context) => {
  const { database } = await startDatabase(context);
  await database.createIndex("rows", "by_time", ["at"]);
  /** @type {[string, (at: unknown) => unknown][]} */
  const calls = [
    ["key[0]", (at) => database.insert("rows", [at, "A"], 1)],
    ["key[0]", (at) => database.scan("rows", { start: at })],
    ["key[0]", (at) => database.scan("rows", { index: "by_time", prefix: [at] })],
    ['value["at"]', (at) => database.insert("rows", 1, { at })],
    ['value["at"]', (at) => database.insert("rows", 1, { at: { toJSON: () => at } })],
    ['value["at"]', (at) => database.insert("rows", 1, { toJSON: () => ({ at }) })],
    ['fields["at"]', (at) => database.transaction().update("rows", 1, { at })],
    ["operand", (at) => database.transaction().checkField("rows", 1, "at", "==", at)],
  ];
  const advice =
    'a Date has two possible strings; pass "1970-01-01T00:00:00.000Z", from toISOString(), to match rows that ' +
    'Node.js has written, or "1970-01-01T00:00:00.000000Z" to match a Python datetime';
  const unsortedDates = [new Date(8.64e15), new Date("+010000-01-01"), new Date("-000001-12-31")];
  for (const [path, call] of calls) {
    for (const at of [new Date(0), runInNewContext("new Date(0)")]) {
      await assertInvalid(() => call(at), `${path}: ${advice}`);
    }
    for (const at of unsortedDates) await assertInvalid(() => call(at), `${path}: the Date is outside`);
    await assertInvalid(() => call(new Date(Number.NaN)), `${path}: the Date is invalid`);
  }
  assert.deepEqual((await database.scan("rows")).rows, []);
});

test("a structured clone of a row keeps its exact numbers", async (context) => {
  const { database } = await startDatabase(context);
  const value = { total: new ExactNumber(AMOUNT), note: { text: "1", exactNumberMarker: null } };
  await database.insert("rows", 1, value);
  await database.insert("rows", 2, structuredClone((await database.get("rows", 1)).value));
  assert.deepEqual((await database.get("rows", 2)).value, value);
});

test("a list of conflicts continues past a full page", async (context) => {
  const { database } = await startDatabase(context);
  await database.createTable("orders", { direct: true });
  const padding = "x".repeat(900_000);
  for (let index = 0; index < 12; index += 1) await database.insert("orders", 1, [index, padding]);
  /** @param {{ limit?: number }} options */
  const listIndexes = async (options) =>
    (await database.listConflicts(options)).map((/** @type {any} */ conflict) => conflict.value[0]);
  assert.deepEqual(await listIndexes({}), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
  assert.deepEqual(await listIndexes({ limit: 7 }), [1, 2, 3, 4, 5, 6, 7]);
});

test("bytes of another realm are keys, bounds and values", async (context) => {
  const { database } = await startDatabase(context);
  const bytes = runInNewContext("new Uint8Array([0, 1, 2, 3]).subarray(1)");
  await database.insert("rows", bytes, bytes);
  assert.ok((await database.transaction().put("rows", [bytes, 1], bytes).commit()).committed);
  const { rows } = await database.scan("rows", { prefix: bytes });
  const expected = Buffer.from([1, 2, 3]);
  assert.deepEqual(
    rows.map((/** @type {any} */ row) => [row.key[0], row.value]),
    Array(2).fill([expected, expected]),
  );
});

test("an exact number of another copy of the package keeps its digits", async (context) => {
  const { database } = await startDatabase(context);
  const source = new URL("./exact-number.js?copy", import.meta.resolve("slotdb"));
  const amount = new (await import(source.href)).ExactNumber(AMOUNT);
  await database.insert("rows", 1, { amount });
  assert.deepEqual((await database.get("rows", 1)).value, { amount: new ExactNumber(AMOUNT) });
  await database.createIndex("rows", "by_amount", ["amount"]);
  for (const prefix of [amount, structuredClone(amount)]) {
    assert.equal((await database.scan("rows", { index: "by_amount", prefix })).rows.length, 1);
  }
});
