/** Runs and times calls on the Node.js client. `benchmarks/interfaces/callers.py` describes the line protocol. */

import { createInterface } from "node:readline";

import { Database } from "slotdb";

/** @typedef {import("slotdb").Key} Key */
/** @typedef {{ table: string, key: Key, keys: Key[], rows: [Key, unknown][] } & Record<string, any>} Call */

const database = Database.connect(process.argv.slice(2));
const localDatabase = database.withOptions({ consistency: "local" });

/** @type {Record<string, (call: Call) => Promise<unknown>>} */
const EXECUTORS = {
  get: async ({ table, key, local }) => [await (local ? localDatabase : database).get(table, key)],
  get_many: ({ table, keys }) => database.getMany(keys.map((key) => [table, key])),
  scan: async ({ table, prefix, index }) => (await database.scan(table, { prefix, index })).rows,
  async scan_by_cursor({ table, prefix, limit }) {
    const pages = [await database.scanPage(table, { prefix, limit })];
    for (let cursor = pages[0]?.cursor; cursor; cursor = pages.at(-1)?.cursor) {
      pages.push(await database.scanPage(table, { prefix, limit, cursor }));
    }
    return pages.flatMap((page) => page.rows);
  },
  async scan_as_json({ table, prefix, limit }) {
    const pages = [await database.scanPageJson(table, { prefix, limit })];
    for (let cursor = pages[0]?.cursor; cursor; cursor = pages.at(-1)?.cursor) {
      pages.push(await database.scanPageJson(table, { prefix, limit, cursor }));
    }
    return { toJSON: () => ({ bodies: pages.map((page) => String(page.body)) }) };
  },
  insert: async ({ table, key, value }) => (await database.insert(table, key, value)).accepted,
  async insert_concurrently({ table, rows }) {
    const receipts = await Promise.all(rows.map(([key, value]) => database.insert(table, key, value)));
    return receipts.every((receipt) => receipt.accepted);
  },
  create: ({ table, rows }) =>
    commitBuilder(rows.reduce((builder, [key, value]) => builder.create(table, key, value), database.transaction())),
  increment: ({ table, keys, path }) =>
    commitBuilder(keys.reduce((builder, key) => builder.increment(table, key, path), database.transaction())),
  update: ({ table, key, path, value }) => commitBuilder(database.transaction().update(table, key, { [path]: value })),
  closure: ({ table, keys, path }) =>
    database.runTransaction(async (attempt) => {
      let total = 0;
      for (const row of await attempt.getMany(keys.map((key) => [table, key]))) {
        const { key, value } = /** @type {import("slotdb").Row<any>} */ (row);
        total += ++value[path];
        attempt.put(table, key, value);
      }
      return total;
    }),
  create_index: ({ table, index, path }) => database.createIndex(table, index, [path]),
  watch: ({ table, after, count }) => readChanges(database.watch(table, { after }), count),
  async watch_previous({ table, other_table, after, count }) {
    const changes = await readChanges(database.watch([table, other_table], { after, previous: true }), count);
    return changes.map((change) => change?.previous);
  },
  allocate: ({ table, pool, count, value }) =>
    commitBuilder(database.transaction().allocate(table, value, { pool, prefix: [], count })),
  lookup: async ({ idempotency_key }) => ({ results: (await database.lookupKey(idempotency_key))?.results }),
  async increment_once({ table, keys, path, idempotency_key }) {
    const { verdict } = await database.runTransactionOnce(idempotency_key, (attempt) => {
      for (const key of keys) attempt.increment(table, key, path);
    });
    return { results: verdict.results };
  },
  resolve: async ({ idempotency_key }) => (await database.resolveKey(idempotency_key)).outcome,
};

/** @param {import("slotdb").TransactionBuilder} builder */
async function commitBuilder(builder) {
  const { results, outcome } = await builder.commit();
  return results.length > 0 ? { results } : outcome;
}

/**
 * @param {import("slotdb").Watch} watch
 * @param {number} count
 */
async function readChanges(watch, count) {
  const changeSets = [];
  while (changeSets.length < count) changeSets.push(await watch.readChangeSet());
  return changeSets.flatMap((changeSet) => changeSet?.changes);
}

await database.getStatus();
for await (const line of createInterface({ input: process.stdin })) {
  const results = [];
  for (const call of JSON.parse(line)) {
    const start = performance.now();
    const result = await EXECUTORS[call.call]?.(call);
    const seconds = (performance.now() - start) / 1000;
    results.push([seconds, Array.isArray(result) ? result.map((row) => row && [row.key, row.value]) : result]);
  }
  console.log(JSON.stringify(results));
}
