/** The builder of a transaction that is sent once, and the serializable transaction. */

import { limitArguments } from "./calls.js";
import { InvalidInputError } from "./errors.js";
import { decodeJson, encodeJson } from "./json.js";
import { awaitNative, callNative, executeEncodedCall, type NativeDatabase, type NativeTransaction } from "./native.js";
import type {
  AllocateOptions,
  DeleteRangeOptions,
  IncrementOptions,
  Key,
  Operator,
  Page,
  Row,
  ScanOptions,
  Verdict,
  WriteOptions,
} from "./types.js";
import * as wire from "./wire.js";

type IncrementArguments = [delta?: number | bigint, options?: IncrementOptions];

const CONDITIONS: Record<Operator, string> = {
  "==": "equal",
  "!=": "not_equal",
  "<": "less",
  "<=": "less_or_equal",
  ">": "greater",
  ">=": "greater_or_equal",
};

/** Checks see the state before the transaction. Mutations apply in order, all or none. */
export class TransactionBuilder {
  readonly #native: NativeDatabase;
  readonly #idempotencyKey: string | undefined;
  /** Each is encoded when it is added, so that later changes to its value have no effect. */
  readonly #checks: string[] = [];
  readonly #mutations: string[] = [];
  /** Each has its index among all checks. */
  readonly #rangeChecks: [index: number, check: string][] = [];
  readonly #unfoldedReads: object[] = [];

  constructor(native: NativeDatabase, idempotencyKey?: string) {
    this.#native = native;
    this.#idempotencyKey = idempotencyKey;
  }

  /** Requires that the key still has `row`, the result of reading it. */
  checkUnchanged(table: string, key: Key, row: Row | null): this {
    if (row === null) return this.checkAbsent(table, key);
    wire.requireObject("row", row);
    const unfoldedValue = wire.unfoldedValues.get(row);
    if (unfoldedValue === undefined) return this.checkVersion(table, key, row.version);
    this.#unfoldedReads.push({ table, key: wire.encodeKey(key), ...unfoldedValue });
    return this;
  }

  /** Requires that no row in the range that `page` covers has changed since it was read. */
  checkRangeUnchanged(page: Page): this {
    const check = wire.rangeChecks.get(page);
    if (check === undefined) throw new InvalidInputError("page is not a result of scan or scanPages");
    this.#rangeChecks.push([this.#checks.length + this.#rangeChecks.length, check]);
    return this;
  }

  checkAbsent(table: string, key: Key): this {
    return this.#addCheck(table, key, { condition: "absent" });
  }

  checkExists(table: string, key: Key): this {
    return this.#addCheck(table, key, { condition: "exists" });
  }

  checkVersion(table: string, key: Key, version: number): this {
    return this.#addCheck(table, key, { condition: "version", version });
  }

  /** Requires that the row exists and that its field at the dot-separated `path` compares to `operand`. */
  checkField(table: string, key: Key, path: string, operator: Operator, operand: unknown): this {
    if (!Object.hasOwn(CONDITIONS, operator)) {
      throw new InvalidInputError(`operator must be one of ${Object.keys(CONDITIONS).join(" ")}, not ${operator}`);
    }
    return this.#addCheck(table, key, {
      condition: CONDITIONS[operator],
      path,
      value: wire.encodeArgument("operand", operand),
    });
  }

  /** Rejects the transaction if the row exists. */
  create(table: string, key: Key, value: unknown, options: WriteOptions = {}): this {
    return this.#addMutation({ op: "create", ...wire.encodeRow(table, key, value), ttl_ms: parseTtl(options) });
  }

  put(table: string, key: Key, value: unknown, options: WriteOptions = {}): this {
    return this.#addMutation({ op: "put", ...wire.encodeRow(table, key, value), ttl_ms: parseTtl(options) });
  }

  delete(table: string, key: Key): this {
    return this.#addMutation({ op: "delete", table, key: wire.encodeKey(key) });
  }

  /** Sets and removes fields by path. Rejects the transaction if the row is absent. */
  update(table: string, key: Key, fields: Record<string, unknown>, options: { remove?: string[] } = {}): this {
    return this.#addMutation({ op: "update", ...encodeUpdate(table, key, fields, options) });
  }

  /** Deletes the rows of a range, at most 10,000. The verdict's `results` have their number. */
  deleteRange(table: string, options: DeleteRangeOptions): this {
    const { limit, ...range } = wire.validateOptions(options, "prefix", "start", "end", "limit");
    wire.rejectMissingInteger(options, "limit");
    return this.#addMutation({ op: "delete_range", table, ...wire.encodeRange(range), limit });
  }

  /** Adds `delta`, or 1, to an integer field, which counts as 0 if absent. Rejects a result outside the bounds. */
  increment(table: string, key: Key, path: string, ...deltaAndOptions: IncrementArguments): this {
    return this.#addMutation({ op: "increment", ...encodeIncrement(table, key, path, deltaAndOptions) });
  }

  /**
   * Creates rows under the first `count` keys that `pool` has and `table` has not. The verdict has the keys.
   * With too few keys, the rejection is `exhausted`.
   */
  allocate(table: string, value: unknown, options: AllocateOptions): this {
    const names = ["pool", "prefix", "ranges", "count", "adjacent", "ttlMs"] as const;
    const { pool, prefix, ranges, count, adjacent, ttlMs } = wire.validateOptions(options, ...names);
    wire.rejectMissingInteger(options, "count");
    return this.#addMutation({
      op: "allocate",
      ...wire.encodeRow(table, [], value),
      key: undefined,
      pool,
      prefix: prefix === undefined ? undefined : wire.encodeKey(prefix),
      ranges: Array.isArray(ranges) ? ranges.map(wire.encodeRange) : ranges,
      count,
      adjacent,
      ttl_ms: ttlMs,
    });
  }

  /** Makes the row expire `ttlMs` after the commit, or never. Rejects the transaction if the row is absent. */
  setExpiry(table: string, key: Key, ttlMs: number | null): this {
    if (ttlMs === undefined)
      throw new InvalidInputError("ttlMs must be an integer, or null for no expiry, not undefined");
    return this.#addMutation({ op: "set_expiry", table, key: wire.encodeKey(key), ttl_ms: ttlMs });
  }

  /** Sends the transaction. A failed check is a verdict, not an error. */
  async commit(): Promise<Verdict> {
    const key = encodeJson(this.#idempotencyKey, "idempotencyKey");
    const transaction = `{"checks":[${this.#checks}],"mutations":[${this.#mutations}],"idempotency_key":${key}}`;
    const reads = `"range_checks":${encodeJson(this.#rangeChecks)},"unfolded_reads":${encodeJson(this.#unfoldedReads)}`;
    const callJson = `{"commit":{"transaction":${transaction},${reads}}}`;
    return wire.decodeVerdict(await executeEncodedCall(this.#native, callJson));
  }

  #addCheck(table: string, key: Key, condition: object): this {
    this.#checks.push(encodeJson({ table, key: wire.encodeKey(key), ...condition }));
    return this;
  }

  #addMutation(mutation: object): this {
    this.#mutations.push(encodeJson(mutation));
    return this;
  }
}

/** One attempt of `runTransaction`. Reads come from one snapshot and see the attempt's own writes. */
export class ReadWriteTransaction {
  readonly #native: NativeTransaction;

  constructor(native: NativeTransaction) {
    this.#native = native;
  }

  async get<T = unknown>(table: string, key: Key): Promise<Row<T> | null> {
    return (await this.getMany<T>([[table, key]]))[0] ?? null;
  }

  async getMany<T = unknown>(keys: Iterable<readonly [table: string, key: Key]>): Promise<(Row<T> | null)[]> {
    return wire.decodeRows(await this.#readRows({ get_many: wire.encodeKeys(keys) }));
  }

  async scan<T = unknown>(table: string, options: ScanOptions = {}): Promise<Row<T>[]> {
    const rows = await this.#readRows<wire.WireRow>({ scan: [table, wire.encodeScan(options)] });
    return rows.map(wire.decodeRow<T>);
  }

  async #readRows<R extends wire.WireRow | null>(call: object): Promise<R[]> {
    const parts = await awaitNative(callNative(() => this.#native.readRows(encodeJson(call))));
    return parts.flatMap((part) => decodeJson(part) as R[]);
  }

  /** Creates or replaces the row. Without `ttlMs` it has no expiry; `replace` and `update` keep the expiry. */
  put(table: string, key: Key, value: unknown, options: WriteOptions = {}): void {
    callNative(() =>
      this.#native.addWrite(encodeJson({ put: [wire.encodeRow(table, key, value), parseTtl(options)] })),
    );
  }

  /** Sets the whole value and keeps the expiry. The commit throws if the row is absent. */
  replace(table: string, key: Key, value: unknown): void {
    callNative(() => this.#native.addWrite(encodeJson({ replace: wire.encodeRow(table, key, value) })));
  }

  /** Sets and removes fields by path, and keeps the expiry. The commit throws if the row is absent. */
  update(table: string, key: Key, fields: Record<string, unknown>, options: { remove?: string[] } = {}): void {
    callNative(() => this.#native.addWrite(encodeJson({ update: encodeUpdate(table, key, fields, options) })));
  }

  /** Adds `delta`, or 1, to an integer field without reading the row. The commit throws for a result outside the bounds. */
  increment(table: string, key: Key, path: string, ...deltaAndOptions: IncrementArguments): void {
    callNative(() =>
      this.#native.addWrite(encodeJson({ increment: encodeIncrement(table, key, path, deltaAndOptions) })),
    );
  }

  delete(table: string, key: Key): void {
    callNative(() => this.#native.addWrite(encodeJson({ delete: [table, wire.encodeKey(key)] })));
  }
}

limitArguments(TransactionBuilder.prototype, {
  allocate: 3,
  checkAbsent: 2,
  checkExists: 2,
  checkField: 5,
  checkRangeUnchanged: 1,
  checkUnchanged: 3,
  checkVersion: 3,
  commit: 0,
  create: 4,
  delete: 2,
  deleteRange: 2,
  increment: 5,
  put: 4,
  setExpiry: 3,
  update: 4,
});
limitArguments(ReadWriteTransaction.prototype, {
  delete: 2,
  get: 2,
  getMany: 1,
  increment: 5,
  put: 4,
  replace: 3,
  scan: 2,
  update: 4,
});

function encodeUpdate(table: string, key: Key, fields: object, options: { remove?: string[] }): object {
  const { remove } = wire.validateOptions(options, "remove");
  const set = wire.encodeArgument("fields", wire.requireObject("fields", fields));
  return { table, key: wire.encodeKey(key), set, remove };
}

function encodeIncrement(table: string, key: Key, path: string, deltaAndOptions: IncrementArguments): object {
  // A default parameter would also turn an `undefined` variable into 1.
  const [delta, options = {}] = deltaAndOptions.length === 0 ? [1] : deltaAndOptions;
  if (delta === undefined) throw new InvalidInputError("delta must be an integer, not undefined");
  const { floor, ceiling } = wire.validateOptions(options, "floor", "ceiling");
  return { table, key: wire.encodeKey(key), path, delta, floor: floor ?? undefined, ceiling: ceiling ?? undefined };
}

function parseTtl(options: WriteOptions): number | undefined {
  return wire.validateOptions(options, "ttlMs").ttlMs;
}
