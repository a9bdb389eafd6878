/** Runs bindings/conformance/cases.json, whose format the README beside it describes. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Database, InvalidInputError } from "slotdb";

import { startServer, TIMEOUT_MS } from "./server.js";

// Long integers are parsed here, so that the expected values do not depend on the package's decoder.
const text = readFileSync(new URL("../../conformance/cases.json", import.meta.url), "utf8");
const cases = JSON.parse(text.replace(/(?<=[[ ])-?\d{16,}/g, '{"integer": "$&"}'), (_name, value) => {
  if (value?.integer)
    return Number.isSafeInteger(Number(value.integer)) ? Number(value.integer) : BigInt(value.integer);
  return typeof value?.base64 === "string" ? Buffer.from(value.base64, "base64") : value;
});

/** @type {Map<string, string | null>} */
const lastCursors = new Map();

/** @type {(database: Database, table: string, start: number, call: any) => Promise<unknown>} */
const executeCall = async (database, table, start, call) => {
  const results = [];
  switch (call.call) {
    case "commit":
      return formatVerdict(await commitSteps(database, table, call));
    case "resolve_key":
      return formatVerdict(await database.resolveKey(call.idempotency_key));
    case "lookup_key":
      return database.lookupKey(call.idempotency_key).then((verdict) => verdict && formatVerdict(verdict));
    case "allocate": {
      await database.createTable(`${table}_claims`);
      const options = { ...call.options, pool: table, ttlMs: call.ttl_ms };
      const builder = database.transaction({ idempotencyKey: call.idempotency_key });
      return formatVerdict(await builder.allocate(`${table}_claims`, {}, options).commit());
    }
    case "delete_range":
      return formatVerdict(await database.transaction().deleteRange(table, call.options).commit());
    case "watch_claims": {
      const watch = database.watch(`${table}_claims`, { after: start });
      while (results.length < call.count) results.push(await watch.readChangeSet());
      return null;
    }
    case "increment_once": {
      const run = await database.runTransactionOnce(call.idempotency_key, async (transaction) => {
        transaction.increment(table, call.key, "count", call.delta, { ceiling: call.ceiling });
        return (await transaction.get(table, call.key))?.value;
      });
      return [formatVerdict(run.verdict), run.repeated ? [] : [run.value]];
    }
    case "insert":
      return (await database.insert(table, call.key, call.value)).accepted;
    case "insert_with_schema":
      await database.createTable(`${table}_typed`);
      await database.setSchema(`${table}_typed`, call.fields);
      return (await database.withOptions({ route: "log" }).insert(`${table}_typed`, call.key, call.value)).accepted;
    case "list_conflicts":
      return (await database.listConflicts({ after: start })).map(({ key, value }) => [key, value]);
    case "get":
      return database.get(table, call.key).then((row) => (row ? [row.value] : []));
    case "scan":
      for await (const page of database.scanPages(table, { ...call.options, pageRows: 2 })) results.push(...page.rows);
      return results.map((row) => row.key);
    case "scan_values": {
      const { keys_only: keysOnly, ...options } = call.options;
      return (await database.scan(table, { ...options, keysOnly })).rows.map((row) => row.value);
    }
    case "count":
      return database.count(table, call.options);
    case "split_ranges":
      for (const part of await database.splitRanges(table, call.parts, call.options)) {
        results.push((await database.scan(table, part)).rows.map((row) => row.key));
      }
      return results;
    case "scan_page": {
      const options = { ...call.options, cursor: call.continues && lastCursors.get(table) };
      const row = call.at_version_of && (await database.get(table, call.at_version_of));
      const reader = row ? database.withOptions({ consistency: { atPosition: row.version } }) : database;
      const { rows, cursor } = await reader.scanPage(table, options);
      lastCursors.set(table, cursor);
      return [rows.map((row) => row.key), cursor !== null];
    }
    case "copy_row": {
      await database.createTable(`${table}_copy`);
      const value = (await database.get(table, call.key))?.value;
      const builder = database.transaction().put(`${table}_copy`, call.key, value, { ttlMs: call.ttl_ms });
      return formatVerdict(await builder.commit());
    }
    case "watch_tables": {
      const watch = database.watch([[table, call.prefix], `${table}_copy`], { after: start, previous: call.previous });
      while (results.length < call.count) results.push(await watch.readChangeSet());
      return results.flatMap((changeSet) => changeSet?.changes.map((change) => formatChange(table, change)));
    }
    case "create_index":
      return database.createIndex(table, call.path, [call.path]).then(() => null);
    case "move_row":
      return database.runTransaction(async (transaction) => {
        transaction.put(table, call.target, (await transaction.get(table, call.key))?.value);
        transaction.delete(table, call.key);
        return (await transaction.scan(table)).map((row) => row.key);
      });
    case "watch":
      for await (const { changes } of database.watch(table, { after: start, prefix: call.prefix })) {
        results.push(changes.map(({ key, value, deleted }) => (deleted ? [key] : [key, value])));
        if (results.length === call.count) break;
      }
      return results;
  }
  assert.fail(`unknown call ${call.call}`);
};

/** @type {(database: Database, table: string, call: any) => Promise<import("slotdb").Verdict>} */
const commitSteps = async (database, table, call) => {
  const builder = database.transaction({ idempotencyKey: call.idempotency_key });
  for (const [method, key, ...values] of call.steps) {
    if (method === "check_unchanged") builder.checkUnchanged(table, key, await database.get(table, key));
    else if (method === "check_stale_range") {
      builder.checkRangeUnchanged(await database.scan(table, { prefix: key }));
      assert.ok((await database.transaction().put(table, key, values[0]).commit()).committed);
    } else if (method === "update") builder.update(table, key, { [values[0]]: values[1] });
    else if (method === "update_fields") builder.update(table, key, Object.fromEntries(values[0]));
    else if (method === "increment")
      builder.increment(table, key, values[0], values[1], { floor: values[2], ceiling: values[3] });
    else
      Reflect.get(
        builder,
        method.replace(/_./, (/** @type {string} */ match) => match.slice(1).toUpperCase()),
      ).call(builder, table, key, ...values);
  }
  return builder.commit();
};

/** @type {(table: string, change: import("slotdb").Change) => unknown} */
const formatChange = (table, change) => {
  const kind = change.expired ? "expire" : change.deleted ? "delete" : "put";
  const previous = change.previous ? [change.previous.value] : [];
  return [change.table === table ? "own" : "copy", kind, change.key, change.deleted ? [] : [change.value], previous];
};

/** @param {import("slotdb").KeyVerdict} verdict */
function formatVerdict({ outcome, failedCheck: check, results, counter, allocatedKeys }) {
  assert.equal(results[0] ?? null, counter ?? allocatedKeys);
  if (results.length > 0) return { results };
  return check ? { reason: check.reason, key: check.key, value: check.row?.value ?? null } : outcome;
}

test("conformance", async (context) => {
  const database = Database.connect((await startServer(context)).addresses, { route: "direct", timeoutMs: TIMEOUT_MS });
  for (const [table, calls] of Object.entries(cases)) {
    await context.test(table, async () => {
      const start = await database.createTable(table, { direct: true });
      for (const call of calls) {
        const result = await executeCall(database, table, start, call).catch((error) => {
          if (error instanceof InvalidInputError) return "invalid_input";
          throw error;
        });
        assert.deepEqual(result, call.expect);
      }
    });
  }
});
