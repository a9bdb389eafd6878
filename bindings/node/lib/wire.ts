/** Conversion between the public types and the JSON form that the native module uses. */

import { inspect, types } from "node:util";

import { InvalidInputError } from "./errors.js";
import { type ExactNumber, isExactNumber } from "./exact-number.js";
import { EncodedJson } from "./json.js";
import type {
  ChangeSet,
  Conflict,
  FailureReason,
  Key,
  KeyPart,
  KeyRange,
  KeyVerdict,
  Page,
  PageOptions,
  Row,
  ScanBound,
  ScanOptions,
  SubscriptionStatus,
  TableInfo,
  Verdict,
} from "./types.js";
import { describeRefusedDate, encodeValue, getTypeName, isPlainObject } from "./value.js";

export type WireKey = (Exclude<KeyPart, Uint8Array> | { base64: string })[];

interface WireValue {
  value?: unknown;
  value_base64?: string;
}

export interface WireRow extends WireValue {
  key: WireKey;
  version: number;
  expires_at_ms?: number;
  unfolded_text?: string;
  /** Present if the row has the fields of a `Row`. */
  expiresAtMs?: number | null;
}

export interface WireVerdict extends Pick<Verdict, "outcome" | "position"> {
  intent_id: string;
  results?: (number | bigint | WireKey[])[];
  results_lost?: true;
  message?: string;
  failed_check?: {
    table: string;
    key: WireKey;
    reason: FailureReason;
    path?: string;
    index?: string;
    row: WireRow | null;
  };
}

export interface WirePage {
  position: number;
  range_check: string;
  is_last: boolean;
  cursor: string | null;
  rows: WireRow[];
}

export interface WireChangeSet {
  position: number;
  time_ms: number;
  changes: (WireRow & { op: "put" | "delete"; table: string; expired?: true; previous?: WireRow })[];
}

export interface WireConflict extends WireValue, Pick<Conflict, "position" | "table"> {
  intent_id: string;
  key: WireKey;
}

export interface WireTable {
  name: string;
  options: { direct: boolean };
  indexes: {
    name: string;
    paths: string[];
    is_unique: boolean;
    is_ready: boolean;
    build_error: string | null;
    included_paths: string[];
  }[];
  declared_fields: Record<string, string>;
}

export type WireSubscription = Omit<SubscriptionStatus, "lagMs"> & { lag_ms: number | null };

const KEY_PART_TYPES = ["string", "bigint", "boolean"];

/** The stored form of rows that were read before their fold, which a check of them needs. */
export const unfoldedValues = new WeakMap<Row, object>();
export const rangeChecks = new WeakMap<Page, string>();

export function encodeKey(key: Key): WireKey {
  const parts: readonly KeyPart[] = Array.isArray(key) ? key : [key];
  return [...parts].map(encodeKeyPart);
}

function encodeKeyPart(part: KeyPart, index: number): WireKey[number] {
  if (types.isUint8Array(part)) return { base64: encodeBase64(part) };
  if (KEY_PART_TYPES.includes(typeof part) || Number.isSafeInteger(part)) return part;
  if (types.isDate(part)) throw new InvalidInputError(`key[${index}]: ${describeRefusedDate(part)}`);
  throw new InvalidInputError(
    `key[${index}] must be a string, safe integer, bigint, boolean or Uint8Array, not ${describeArgument(part)}`,
  );
}

export function encodeKeys(keys: Iterable<readonly [string, Key]>): [string, WireKey][] {
  if (typeof keys?.[Symbol.iterator] !== "function") {
    throw new InvalidInputError(`keys must be iterable, not ${describeArgument(keys)}`);
  }
  return Array.from(keys, (pair, index) => {
    if (Array.isArray(pair) && pair.length === 2) return [pair[0], encodeKey(pair[1])];
    throw new InvalidInputError(`keys[${index}] must be a [table, key] pair, not ${describeArgument(pair)}`);
  });
}

export function encodeRow(table: string, key: Key, value: unknown): object {
  if (types.isUint8Array(value)) return { table, key: encodeKey(key), value_base64: encodeBase64(value) };
  return { table, key: encodeKey(key), value: encodeArgument("value", value) };
}

/** Encodes a row value, an operand or the fields of an update. */
export function encodeArgument(parameter: string, value: unknown): EncodedJson {
  return new EncodedJson(encodeValue(parameter, value));
}

/** A bound that is present but `undefined` is an error, because it would widen the range. */
export function encodeRange(range: KeyRange): object {
  const bounds = Object.entries(validateOptions(range, "prefix", "start", "end"));
  return Object.fromEntries(bounds.map(([name, key]) => [name, encodeKey(key)]));
}

export function encodeScan(scanOptions: ScanOptions): object {
  const properties = readOptions(scanOptions);
  const { prefix, start, end, where, ...options } = properties;
  const bounds = { prefix: encodeBound(prefix), start: encodeBound(start), end: encodeBound(end) };
  return { ...options, ...bounds, where: "where" in properties ? encodeFilters(where) : undefined };
}

/** `undefined` is an error, because it would return more rows. */
function encodeFilters(filters: ScanOptions["where"]): unknown[] {
  if (!Array.isArray(filters) || !filters.every((filter) => Array.isArray(filter) && filter.length === 3)) {
    throw new InvalidInputError(
      `where must be an array of [path, operator, operand], not ${describeArgument(filters)}`,
    );
  }
  return filters.map(([path, operator, operand]) => [path, operator, encodeArgument("operand", operand)]);
}

/** The parts of `options` between the ascending `keys`. */
export function splitOptions(options: ScanOptions, keys: WireKey[]): ScanOptions[] {
  const starts = [{}, ...keys.map((key) => ({ start: decodeKey(key) }))];
  const ends = [...keys.map((key) => ({ end: decodeKey(key) })), {}];
  return starts.map((start, index) => ({ ...readOptions(options), ...start, ...ends[index] }));
}

/** The scan and the cursor. */
export function encodePageOptions(options: PageOptions): [object, unknown] {
  const { cursor, ...scan } = validateOptions(
    options,
    "prefix",
    "start",
    "end",
    "index",
    "reverse",
    "limit",
    "where",
    "fields",
    "keysOnly",
    "cursor",
  );
  return [encodeScan(scan), cursor];
}

/** Unlike a row key, a bound can hold any number, as an indexed value can. */
function encodeBound(bound: ScanBound | undefined): unknown[] | undefined {
  if (bound === undefined) return undefined;
  const parts: readonly (KeyPart | ExactNumber)[] = Array.isArray(bound) ? bound : [bound];
  return [...parts].map((part, index) => {
    if (isExactNumber(part) || Number.isFinite(part)) return part;
    return encodeKeyPart(part, index);
  });
}

/** Ignoring a misspelled option, such as a floor or an expiry, would commit a write without it. */
export function validateOptions<T extends object>(options: T, ...names: (keyof T)[]): T {
  const properties = readOptions(options);
  for (const name in properties) {
    if (!names.includes(name))
      throw new InvalidInputError(`${name} is not an option of this method: ${names.join(", ")}`);
  }
  return properties;
}

/** Copies every property but methods, once. The spread syntax omits inherited ones, such as the getters of a class. */
export function readOptions<T extends object>(options: T): T {
  const properties = Object.create(null);
  let owner = requireObject("options", options);
  for (; owner !== null && owner !== Object.prototype; owner = Object.getPrototypeOf(owner)) {
    for (const name of Object.getOwnPropertyNames(owner)) {
      // An object of another realm inherits `__proto__` from another `Object.prototype`.
      if (name in properties || (name === "__proto__" && owner !== options)) continue;
      const value = Reflect.get(options, name);
      if (typeof value !== "function" || owner === options) properties[name] = value;
    }
  }
  return properties;
}

/** Refuses an option that is present without a value, if its default would write more or other rows. */
export function rejectMissingInteger<T extends object>(options: T, name: keyof T & string): void {
  if (name in options && (options[name] === undefined || options[name] === null)) {
    throw new InvalidInputError(`${name} must be an integer, not ${options[name]}`);
  }
}

/** Destructuring a number, an array or a `Map` would find no property and raise no error. */
export function requireObject<T>(parameter: string, value: T): T {
  if (isPlainObject(value) || Object.prototype.toString.call(value) === "[object Object]") return value;
  throw new InvalidInputError(`${parameter} must be an object, not ${describeArgument(value)}`);
}

export function describeArgument(value: unknown): string {
  if (value === undefined || value === null) return String(value);
  return `${getTypeName(value)} ${inspect(value, { depth: 0, maxArrayLength: 4, maxStringLength: 40 })}`;
}

function encodeBase64(bytes: Uint8Array): string {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength).toString("base64");
}

/** Reuses the array, because a large result is bound by the garbage collector. */
function decodeKey(key: (WireKey[number] | KeyPart)[]): KeyPart[] {
  for (let index = 0; index < key.length; index++) {
    const part = key[index];
    if (typeof part === "object" && "base64" in part) key[index] = Buffer.from(part.base64, "base64");
  }
  return key as KeyPart[];
}

function decodeValue<T>({ value, value_base64 }: WireValue): T {
  return (value_base64 === undefined ? value : Buffer.from(value_base64, "base64")) as T;
}

export function decodeRow<T>(wire: WireRow): Row<T> {
  if (wire.expiresAtMs !== undefined) {
    decodeKey(wire.key);
    return wire as Row<T>;
  }
  const { key, version, expires_at_ms, unfolded_text, value_base64 } = wire;
  const row = { key: decodeKey(key), value: decodeValue<T>(wire), version, expiresAtMs: expires_at_ms ?? null };
  if (version === 0) unfoldedValues.set(row, { unfolded_text, value_base64 });
  return row;
}

export function decodeRows<T>(rows: (WireRow | null)[]): (Row<T> | null)[] {
  return rows.map((row) => row && decodeRow<T>(row));
}

export function createPage<T>({ position, range_check }: WirePage, rows: Row<T>[]): Page<T> {
  const page = { rows, position };
  rangeChecks.set(page, range_check);
  return page;
}

export function decodeVerdict(wire: WireVerdict): Verdict {
  return Object.assign(decodeKeyVerdict(wire), { intentId: wire.intent_id });
}

export function decodeKeyVerdict({
  outcome,
  position,
  failed_check: check,
  results: encoded,
  results_lost,
  message,
}: WireVerdict): KeyVerdict {
  const failedCheck = check
    ? { path: null, index: null, ...check, key: decodeKey(check.key), row: check.row && decodeRow(check.row) }
    : null;
  const results = encoded?.map((result) => (Array.isArray(result) ? result.map(decodeKey) : result)) ?? [];
  const counter = results.find((result) => typeof result !== "object") ?? null;
  const allocatedKeys = results.find((result) => typeof result === "object") ?? null;
  return {
    position,
    outcome,
    committed: outcome === "committed",
    failedCheck,
    message: message ?? null,
    results,
    resultsLost: results_lost ?? false,
    counter,
    allocatedKeys,
  };
}

/** Each part has consecutive changes of one transaction. */
export function decodeChangeSet<T>(parts: WireChangeSet[]): ChangeSet<T> | null {
  if (parts[0] === undefined) return null;
  return {
    position: parts[0].position,
    timeMs: parts[0].time_ms,
    changes: parts
      .flatMap((part) => part.changes)
      .map((change) => ({
        table: change.table,
        key: decodeKey(change.key),
        deleted: change.op === "delete",
        expired: change.expired ?? false,
        value: decodeValue<T>(change),
        expiresAtMs: change.expires_at_ms ?? null,
        previous: change.previous ? decodeRow<T>(change.previous) : null,
      })),
  };
}

export function decodeConflict(wire: WireConflict): Conflict {
  const { position, intent_id, table, key } = wire;
  return { position, intentId: intent_id, table, key: decodeKey(key), value: decodeValue(wire) };
}

export function decodeTable({ name, options, indexes, declared_fields }: WireTable): TableInfo {
  return {
    name,
    direct: options.direct,
    indexes: indexes.map(({ name, paths, is_unique, is_ready, build_error, included_paths }) => {
      return {
        name,
        paths,
        unique: is_unique,
        ready: is_ready,
        buildError: build_error,
        includedPaths: included_paths,
      };
    }),
    declaredFields: declared_fields,
  };
}
