/** The client, its watches and its views. */

import { checkClosureResult, limitArguments } from "./calls.js";
import { InvalidInputError } from "./errors.js";
import { decodeJson, encodeJson } from "./json.js";
import {
  awaitNative,
  callNative,
  executeCall,
  type NativeDatabase,
  type NativeView,
  type NativeWatch,
  nativeModule,
} from "./native.js";
import { SequentialReader } from "./reader.js";
import { ReadWriteTransaction, TransactionBuilder } from "./transaction.js";
import type * as types from "./types.js";
import { isPlainObject } from "./value.js";
import * as wire from "./wire.js";

/** A client with any number of requests in flight. An idle client does not keep the process alive. */
export class Database {
  readonly #native: NativeDatabase;

  private constructor(native: NativeDatabase, options: types.Options) {
    this.#native = callNative(() => native.withOptions(encodeJson(wire.readOptions(options))));
  }

  /** `addresses` are `host:port` strings, or one string with commas between them. The first request connects. */
  static connect(addresses: string | readonly string[], options: types.ConnectOptions = {}): Database {
    const { token, caCertificatePem, tlsServerName, databaseId, discoverNodes, applicationName, ...handleOptions } =
      wire.readOptions(options);
    const list = typeof addresses === "string" ? addresses.split(",").map((address) => address.trim()) : addresses;
    if (!Array.isArray(list)) throw new InvalidInputError(`addresses must be a string or an array, not ${list}`);
    const argumentsJson = encodeJson([
      list,
      token,
      caCertificatePem,
      tlsServerName,
      databaseId,
      discoverNodes,
      applicationName,
    ]);
    const native = callNative(() => new nativeModule.Database(argumentsJson));
    return new Database(native, handleOptions);
  }

  /** Returns a handle with other settings that shares this one's connection and last position. */
  withOptions(options: types.Options): Database {
    return new Database(this.#native, options);
  }

  /** The highest position that this client has written or read. Unfolded inserts have none yet. */
  get lastPosition(): number {
    return this.#native.getLastPosition();
  }

  /** Makes every later `strong` and `local` read of this client see at least `position`. */
  advanceLastPosition(position: number): void {
    callNative(() => this.#native.advanceLastPosition(encodeJson(position, "position")));
  }

  /** Starts a transaction that is sent once. A repeated `idempotencyKey` gets the first verdict. */
  transaction(options: { idempotencyKey?: string } = {}): TransactionBuilder {
    const { idempotencyKey } = wire.validateOptions(options, "idempotencyKey");
    return new TransactionBuilder(this.#native, idempotencyKey);
  }

  /** Runs `body` serializably, again after each conflict. If it throws, nothing is written. */
  async runTransaction<T>(body: (transaction: ReadWriteTransaction) => T | Promise<T>): Promise<T> {
    let attempt = this.#native.beginTransaction();
    try {
      while (true) {
        const result = checkClosureResult(await body(new ReadWriteTransaction(attempt)));
        const nextAttempt = await awaitNative(attempt.commitOrRetry());
        if (nextAttempt === null) return result;
        attempt = nextAttempt;
      }
    } finally {
      attempt.abort();
    }
  }

  /** As `runTransaction`, unless `idempotencyKey` has a verdict. The attempt that commits gives it one. */
  async runTransactionOnce<T>(
    idempotencyKey: string,
    body: (transaction: ReadWriteTransaction) => T | Promise<T>,
  ): Promise<types.KeyedRun<T>> {
    let attempt = this.#native.beginTransaction();
    try {
      while (true) {
        const first = await executeCall<wire.WireVerdict | null>(attempt, { use_idempotency_key: idempotencyKey });
        if (first) return { verdict: wire.decodeKeyVerdict(first), repeated: true, value: undefined };
        const value = checkClosureResult(await body(new ReadWriteTransaction(attempt)));
        const nextAttempt = await awaitNative(attempt.commitOrRetry());
        if (nextAttempt === null) {
          return {
            verdict: wire.decodeKeyVerdict(await executeCall(attempt, "get_key_verdict")),
            repeated: false,
            value,
          };
        }
        attempt = nextAttempt;
      }
    } finally {
      attempt.abort();
    }
  }

  /** Writes a row with a client-made key. The first row with a key wins. */
  async insert(table: string, key: types.Key, value: unknown): Promise<types.InsertReceipt> {
    const call = { insert: wire.encodeRow(table, key, value) };
    const wireVerdict = await executeCall<wire.WireVerdict | null>(this.#native, call);
    const verdict = wireVerdict && wire.decodeVerdict(wireVerdict);
    return { accepted: verdict?.committed ?? true, verdict };
  }

  async get<T = unknown>(table: string, key: types.Key): Promise<types.Row<T> | null> {
    return (await this.getMany<T>([[table, key]]))[0] ?? null;
  }

  /** Reads `[table, key]` pairs from one snapshot. */
  async getMany<T = unknown>(keys: Iterable<readonly [string, types.Key]>): Promise<(types.Row<T> | null)[]> {
    return wire.decodeRows(await executeCall(this.#native, { get_many: wire.encodeKeys(keys) }));
  }

  /** Reads all matching rows into memory, from one snapshot. */
  async scan<T = unknown>(table: string, options: types.ScanOptions = {}): Promise<types.Page<T>> {
    const pages = callNative(() => this.#native.scanPages(encodeJson([table, wire.encodeScan(options)]), true));
    const rows: types.Row<T>[] = [];
    while (true) {
      const page = decodeJson(await awaitNative(pages.readPage())) as wire.WirePage;
      for (const row of page.rows) rows.push(wire.decodeRow(row));
      if (page.is_last) return wire.createPage(page, rows);
    }
  }

  /**
   * Reads the matching rows a page at a time, from one snapshot. `pageRows` defaults to 1,000.
   * After an error, the iterator reads the same page.
   */
  scanPages<T = unknown>(
    table: string,
    options: types.ScanOptions & { pageRows?: number } = {},
  ): AsyncIterableIterator<types.Page<T>> {
    const pages = callNative(() => this.#native.scanPages(encodeJson([table, wire.encodeScan(options)]), false));
    let isFinished = false;
    return new SequentialReader(async () => {
      if (isFinished) return null;
      const page = decodeJson(await awaitNative(pages.readPage())) as wire.WirePage;
      isFinished = page.is_last;
      return wire.createPage(page, page.rows.map(wire.decodeRow<T>));
    }).createIterator(() => pages.close());
  }

  /** Reads at most `limit` rows, by default 1,000. With a page's `cursor`, reads the next page of its snapshot. */
  async scanPage<T = unknown>(table: string, options: types.PageOptions = {}): Promise<types.CursorPage<T>> {
    const result = callNative(() => this.#native.scanPage(encodeJson([table, ...wire.encodePageOptions(options)])));
    const page = decodeJson(await awaitNative(result)) as wire.WirePage;
    return Object.assign(wire.createPage(page, page.rows.map(wire.decodeRow<T>)), { cursor: page.cursor });
  }

  /** As `scanPage`, but creates no objects for the rows, which is most of the time of a large read. */
  async scanPageJson(table: string, options: types.PageOptions = {}): Promise<types.JsonPage> {
    const result = callNative(() => this.#native.scanPageJson(encodeJson([table, ...wire.encodePageOptions(options)])));
    const [body, position, cursor] = await awaitNative(result);
    return { body, position, cursor };
  }

  /** The number of rows that `scan` would read. No row leaves the node. */
  async count(table: string, options: types.ScanOptions = {}): Promise<number> {
    return executeCall(this.#native, { count: [table, wire.encodeScan(options)] });
  }

  /** Divides a scan into at most `parts` of about equal size. Each is `options` with its own `start` and `end`. */
  async splitRanges(table: string, parts: number, options: types.ScanOptions = {}): Promise<types.ScanOptions[]> {
    const keys: wire.WireKey[] = await executeCall(this.#native, {
      find_split_keys: [table, wire.encodeScan(options), parts],
    });
    return wire.splitOptions(options, keys);
  }

  /** Follows the changes of one table, or of a list of tables and `[table, prefix]` pairs. */
  watch<T = unknown>(
    table: string | readonly (string | readonly [string, types.Key])[],
    options: types.WatchOptions,
  ): Watch<T> {
    const names = ["after", "snapshot", "prefix", "previous", "fields", "coalesceMs"] as const;
    const {
      after,
      snapshot,
      prefix = [],
      previous = false,
      fields,
      coalesceMs,
    } = wire.validateOptions(options, ...names);
    if ((snapshot === true) === (after !== undefined && after !== null))
      throw new InvalidInputError("a watch needs either after or snapshot: true");
    const pairs = [table]
      .flat()
      .map((element) => (typeof element === "string" ? ([element, prefix] as const) : element));
    const tables = wire.encodeKeys(pairs).map(([table, prefix]) => ({ table, prefix }));
    const native = callNative(() =>
      this.#native.watch(encodeJson({ tables, after, previous, fields, coalesce_ms: coalesceMs })),
    );
    return new Watch(native, after ?? 0);
  }

  /** A local copy of the rows under `prefix`, which one watch keeps current from its first read on. */
  view<T = unknown>(table: string, options: types.ViewOptions = {}): View<T> {
    const { prefix = [], fields } = wire.validateOptions(options, "prefix", "fields");
    return new View(
      callNative(() => this.#native.view(encodeJson([...wire.encodeKeys([[table, prefix]]).flat(), fields]))),
    );
  }

  /** Returns the verdict of a write whose outcome was unknown, or aborts it for good. */
  async resolveIntent(intentId: string): Promise<types.Verdict> {
    return wire.decodeVerdict(await executeCall(this.#native, { resolve_intent: intentId }));
  }

  /** Returns the first verdict of `idempotencyKey`, or aborts the key for good. */
  async resolveKey(idempotencyKey: string): Promise<types.Verdict> {
    return wire.decodeVerdict(await executeCall(this.#native, { resolve_key: idempotencyKey }));
  }

  /** Returns the verdict of `idempotencyKey`, or `null` if it has none yet. It changes nothing. */
  async lookupKey(idempotencyKey: string): Promise<types.KeyVerdict | null> {
    const verdict = await executeCall<wire.WireVerdict | null>(this.#native, { lookup_key: idempotencyKey });
    return verdict && wire.decodeKeyVerdict(verdict);
  }

  /** Waits until all acknowledged inserts are in the log. Returns a position that covers all writes. */
  waitUntilFolded(): Promise<number> {
    return executeCall(this.#native, "wait_until_folded");
  }

  /** Waits until the database's mirror has every entry up to `position`, so that a promotion keeps them. */
  async waitUntilMirrored(position: number): Promise<void> {
    await executeCall(this.#native, { wait_until_mirrored: position });
  }

  /** Succeeds without effect if the table exists with the same options. Returns the position. */
  async createTable(table: string, options: { direct?: boolean } = {}): Promise<number> {
    const { direct = false } = wire.validateOptions(options, "direct");
    return executeCall(this.#native, { create_table: { table, direct } });
  }

  /** Builds an index on the JSON fields at `paths` and waits until it is ready. */
  async createIndex(
    table: string,
    name: string,
    paths: string[],
    options: { unique?: boolean; include?: string[] } = {},
  ): Promise<void> {
    const { unique = false, include = [] } = wire.validateOptions(options, "unique", "include");
    await executeCall(this.#native, { create_index: { table, name, paths, unique, include } });
  }

  /** Declares a type for each path, as in `{ cents: "integer", note: "string?" }`, and checks the existing rows. */
  async setSchema(table: string, fields: Record<string, string>): Promise<void> {
    // `Object.entries` omits what a `Map` or a class holds, and no fields would remove the schema.
    if (!isPlainObject(fields) || Reflect.ownKeys(fields).length !== Object.keys(fields).length)
      throw new InvalidInputError(`fields must be a plain object, not ${wire.describeArgument(fields)}`);
    await executeCall(this.#native, { set_schema: { table, fields: Object.entries(fields) } });
  }

  /** Returns the position after which a watch continues. Creates the subscription at `start`, or now. */
  async openSubscription(name: string, tables: string[], options: { start?: number } = {}): Promise<number> {
    const { start } = wire.validateOptions(options, "start");
    return executeCall(this.#native, { open_subscription: { name, tables, start } });
  }

  /** Records that every change up to `position` is processed. An earlier position has no effect. */
  async acknowledgeSubscription(name: string, position: number): Promise<void> {
    await executeCall(this.#native, { acknowledge_subscription: { name, position } });
  }

  /** Fails if it does not exist. */
  async dropSubscription(name: string): Promise<void> {
    await executeCall(this.#native, { drop_subscription: { name } });
  }

  async listSubscriptions(): Promise<types.SubscriptionStatus[]> {
    const subscriptions = await executeCall<wire.WireSubscription[]>(this.#native, "list_subscriptions");
    return subscriptions.map(({ lag_ms, ...rest }) => ({ ...rest, lagMs: lag_ms }));
  }

  /** Deletes a table with its rows and indexes. Fails if it does not exist. Returns the position. */
  async dropTable(table: string): Promise<number> {
    return executeCall(this.#native, { drop_table: { table } });
  }

  /** Deletes an index, or cancels its build. Fails if it does not exist. Returns the position. */
  async dropIndex(table: string, name: string): Promise<number> {
    return executeCall(this.#native, { drop_index: { table, name } });
  }

  async listTables(): Promise<types.TableInfo[]> {
    return (await executeCall<wire.WireTable[]>(this.#native, "list_tables")).map(wire.decodeTable);
  }

  async listConflicts(options: { after?: number; limit?: number } = {}): Promise<types.Conflict[]> {
    const { after = 0, limit = 1000 } = wire.validateOptions(options, "after", "limit");
    // Each call returns one page, since all of them together may exceed the longest string of V8.
    const conflicts: types.Conflict[] = [];
    let request = { after, limit };
    do {
      const page = await executeCall<wire.WireConflict[]>(this.#native, { list_conflicts: request });
      conflicts.push(...page.map(wire.decodeConflict));
      const last = page.at(-1);
      if (last === undefined) break;
      request = { after: last.position, limit: Number(limit) - conflicts.length };
    } while (request.limit > 0);
    return conflicts;
  }

  /** Sets how long history and idempotency keys are kept. An omitted setting is unchanged. */
  async setRetention(options: { historyMs?: number; idempotencyKeyMs?: number }): Promise<number> {
    const { historyMs, idempotencyKeyMs } = wire.validateOptions(options, "historyMs", "idempotencyKeyMs");
    return executeCall(this.#native, {
      set_retention: { history_ms: historyMs, idempotency_key_ms: idempotencyKeyMs },
    });
  }

  /** Returns the retention settings, and the start and size of the history, as `GET /v1/retention` does. */
  getRetention(): Promise<Record<string, number | null>> {
    return executeCall(this.#native, "get_retention");
  }

  /** Returns the status of the connected node. */
  getStatus(): Promise<Record<string, string | number | null>> {
    return executeCall(this.#native, "get_status");
  }

  /** Closes the connection for all handles. Later requests are refused. */
  async close(): Promise<void> {
    await executeCall(this.#native, "close");
  }
}

/** An idle view does not keep the process alive. */
export class View<T = unknown> {
  readonly #native: NativeView;

  constructor(native: NativeView) {
    this.#native = native;
  }

  /** What a `local` scan could return now. It sends nothing while the copy is current. */
  async readRows(): Promise<types.Page<T>> {
    const page = decodeJson(await awaitNative(callNative(() => this.#native.readRows()))) as wire.WirePage;
    return wire.createPage(page, page.rows.map(wire.decodeRow<T>));
  }

  /** Frees the copy and ends its watch, without waiting for the garbage collector. */
  close(): void {
    this.#native.close();
  }
}

/** Whole transactions in log order. After an error, reading again continues without a gap or a repeat. */
export class Watch<T = unknown> implements AsyncIterable<types.ChangeSet<T>> {
  readonly #native: NativeWatch;
  #resumePosition: number;
  #isClosed = false;
  readonly #reader = new SequentialReader(() => this.#waitForChangeSet());

  constructor(native: NativeWatch, after: number) {
    this.#native = native;
    this.#resumePosition = after;
  }

  /** The `after` with which a new watch continues where this one is. */
  get resumePosition(): number {
    return this.#resumePosition;
  }

  /** Waits for the next transaction. Returns `null` once the watch is closed. */
  readChangeSet(): Promise<types.ChangeSet<T> | null> {
    return this.#reader.read();
  }

  async #waitForChangeSet(): Promise<types.ChangeSet<T> | null> {
    while (!this.#isClosed) {
      const [resumePosition, parts] = await awaitNative(this.#native.readChangeSet());
      const changeSet = wire.decodeChangeSet<T>(parts.map(decodeJson) as wire.WireChangeSet[]);
      this.#resumePosition = resumePosition;
      if (changeSet) return changeSet;
    }
    return null;
  }

  /** Ends a pending read, which would otherwise keep the process alive. */
  close(): void {
    this.#isClosed = true;
    this.#native.close();
  }

  [Symbol.asyncIterator](): AsyncIterableIterator<types.ChangeSet<T>> {
    return this.#reader.createIterator();
  }
}

limitArguments<Pick<typeof Database, "connect">>(Database, { connect: 2 });
limitArguments(View.prototype, { readRows: 0 });
limitArguments(Watch.prototype, { readChangeSet: 0 });
limitArguments(Database.prototype, {
  acknowledgeSubscription: 2,
  advanceLastPosition: 1,
  count: 2,
  createIndex: 4,
  createTable: 2,
  dropIndex: 2,
  dropSubscription: 1,
  dropTable: 1,
  get: 2,
  getMany: 1,
  getRetention: 0,
  getStatus: 0,
  insert: 3,
  listConflicts: 1,
  listSubscriptions: 0,
  listTables: 0,
  lookupKey: 1,
  openSubscription: 3,
  resolveIntent: 1,
  resolveKey: 1,
  runTransaction: 1,
  runTransactionOnce: 2,
  scan: 2,
  scanPage: 2,
  scanPageJson: 2,
  scanPages: 2,
  setRetention: 1,
  setSchema: 2,
  splitRanges: 3,
  transaction: 1,
  view: 2,
  waitUntilFolded: 0,
  waitUntilMirrored: 1,
  watch: 2,
  withOptions: 1,
});
