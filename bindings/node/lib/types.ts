/** Arguments and results. Positions and versions are numbers. */

import type { ExactNumber } from "./exact-number.js";

/** In a row key, a `number` must be a safe integer. A result has a `bigint` only for an integer outside that range. */
export type KeyPart = string | number | bigint | boolean | Uint8Array;
/** A tuple, or one part, which means the tuple of that part. Results always hold tuples. */
export type Key = KeyPart | readonly KeyPart[];
/** A key whose numbers can have any precision, as indexed values can. */
export type ScanBound = KeyPart | ExactNumber | readonly (KeyPart | ExactNumber)[];
export type Operator = "==" | "!=" | "<" | "<=" | ">" | ">=";

/** Settings of one handle. */
export interface Options {
  /** The default is `"strong"`. */
  consistency?: "strong" | "strong_snapshot" | "local" | "stale" | { atPosition: number } | { atTimeMs: number };
  minPosition?: number;
  /** The limit for each request, including its resends. The default is 10,000. */
  timeoutMs?: number;
  route?: "auto" | "direct" | "log";
}

export interface ConnectOptions extends Options {
  token?: string;
  /** PEM text. It enables TLS. */
  caCertificatePem?: string;
  tlsServerName?: string;
  /** Use only nodes of this database. By default all addresses must serve the same one. */
  databaseId?: string;
  /** With `false`, the client does not use the other nodes of the cluster while no given address answers. */
  discoverNodes?: boolean;
  /** Names the client in `slotdb status` and the metrics. */
  applicationName?: string;
}

/** Rows under `prefix`, from `start` inclusive to `end` exclusive. With `index`, these bound the indexed values. */
export interface ScanOptions {
  prefix?: ScanBound;
  start?: ScanBound;
  end?: ScanBound;
  index?: string;
  reverse?: boolean;
  limit?: number;
  /** The node returns only the rows that pass all of these. */
  where?: readonly (readonly [path: string, operator: Operator, operand: unknown])[];
  /** Each value has only the fields at these paths. */
  fields?: readonly string[];
  /** Each value is `{}`. */
  keysOnly?: boolean;
}

export interface PageOptions extends ScanOptions {
  /** That of the page before. */
  cursor?: string | null;
}

export interface ViewOptions {
  prefix?: Key;
  /** Each value has only the fields at these paths. */
  fields?: readonly string[];
}

/** It needs either `after` or `snapshot`. */
export interface WatchOptions {
  /** The watch starts with the first transaction after this position. */
  after?: number;
  /** The first change set has every row. */
  snapshot?: boolean;
  /** Each value has only the fields at these paths. */
  fields?: readonly string[];
  /** A change set comes at most this often, and has the last change of each row. */
  coalesceMs?: number;
  /** It applies to each table that has no prefix of its own. */
  prefix?: Key;
  /** Whether each change has the row before it. */
  previous?: boolean;
}

export interface WriteOptions {
  /** The row expires this long after the commit. */
  ttlMs?: number;
}

/** The keys under `prefix`, from `start` inclusive to `end` exclusive. */
export interface KeyRange {
  prefix?: Key;
  start?: Key;
  end?: Key;
}

/** At least one bound is required. The empty `prefix` covers the whole table. */
export interface DeleteRangeOptions extends KeyRange {
  /** Deletes only this many rows, the first in key order. */
  limit?: number;
}

/** Exactly one of `prefix` and `ranges` is required. */
export interface AllocateOptions extends WriteOptions {
  /** The table that has a row for each key. */
  pool: string;
  prefix?: Key;
  /** Searched in this order. */
  ranges?: readonly KeyRange[];
  /** The default is 1. */
  count?: number;
  /** The keys must differ only in their last part, which counts up by one. */
  adjacent?: boolean;
}

export interface IncrementOptions {
  floor?: number | bigint;
  ceiling?: number | bigint;
}

export interface Row<T = unknown> {
  readonly key: KeyPart[];
  readonly value: T;
  /** The position of the last write, or 0 for the caller's own write that is not in the log yet. */
  readonly version: number;
  readonly expiresAtMs: number | null;
}

/** Consecutive rows of the snapshot at `position`. */
export interface Page<T = unknown> {
  readonly rows: Row<T>[];
  readonly position: number;
}

export interface CursorPage<T = unknown> extends Page<T> {
  /** URL-safe text that continues the scan in any client, or `null` on the last page. */
  readonly cursor: string | null;
}

export interface JsonPage extends Omit<CursorPage, "rows"> {
  /** A JSON object with `rows`, `position` and `cursor`, in the form of the HTTP API, as UTF-8. */
  readonly body: Uint8Array;
}

export type FailureReason =
  | "row_exists"
  | "row_absent"
  | "version_mismatch"
  | "field_mismatch"
  | "below_floor"
  | "above_ceiling"
  | "unique_violation"
  | "range_changed"
  | "exhausted";

export interface FailedCheck {
  readonly table: string;
  readonly key: KeyPart[];
  readonly reason: FailureReason;
  /** The row that the check saw. */
  readonly row: Row | null;
  readonly path: string | null;
  readonly index: string | null;
}

/** The new value of an increment, the row count of a range deletion, or the keys of an allocation. */
export type MutationResult = number | bigint | KeyPart[][];

/** What the log decided. The outcome `invalid` appears only when resolving. */
export interface Verdict extends KeyVerdict {
  readonly intentId: string;
}

/** The verdict that an idempotency key has. */
export interface KeyVerdict {
  readonly position: number;
  readonly outcome: "committed" | "rejected" | "aborted" | "invalid";
  readonly committed: boolean;
  readonly failedCheck: FailedCheck | null;
  /** The cause of the outcome `invalid`. */
  readonly message: string | null;
  /** One for each increment and allocation of a commit, or none once it has left the history. */
  readonly results: MutationResult[];
  /** The commit had results, which a purge, a restore or the retention has since removed. */
  readonly resultsLost: boolean;
  /** The first integer result: the value after an increment, or the number of rows that `deleteRange` removed. */
  readonly counter: number | bigint | null;
  /** The keys of the first allocation. */
  readonly allocatedKeys: KeyPart[][] | null;
}

/** If `repeated`, the key had its verdict already, so the call wrote nothing. */
export type KeyedRun<T> = { readonly verdict: KeyVerdict } & (
  | { readonly repeated: false; readonly value: T }
  | { readonly repeated: true; readonly value: undefined }
);

export interface InsertReceipt {
  /** Whether the row is durable. `false` means that a different row already has the key. */
  readonly accepted: boolean;
  /** `null` if the direct path acknowledged the row, which has no position yet. */
  readonly verdict: Verdict | null;
}

export interface Change<T = unknown> {
  readonly table: string;
  readonly key: KeyPart[];
  readonly deleted: boolean;
  /** Whether the deletion is an expiry. */
  readonly expired: boolean;
  readonly value: T | undefined;
  readonly expiresAtMs: number | null;
  /** The row before the change, if there was one and the watch asked for it. */
  readonly previous: Row<T> | null;
}

/** The rows within the watched ranges that one transaction wrote. */
export interface ChangeSet<T = unknown> {
  readonly position: number;
  readonly timeMs: number;
  readonly changes: Change<T>[];
}

/** An insert that lost to a different row with the same key. */
export interface Conflict {
  readonly position: number;
  readonly intentId: string;
  readonly table: string;
  readonly key: KeyPart[];
  readonly value: unknown;
}

export interface IndexInfo {
  readonly name: string;
  readonly paths: string[];
  readonly unique: boolean;
  readonly ready: boolean;
  readonly buildError: string | null;
  readonly includedPaths: string[];
}

export interface TableInfo {
  readonly name: string;
  readonly direct: boolean;
  readonly indexes: IndexInfo[];
  readonly declaredFields: Record<string, string>;
}

export interface SubscriptionStatus {
  readonly name: string;
  readonly tables: string[];
  readonly position: number;
  /** The age of the first change that is not acknowledged, or 0. `null` if there is an `error`. */
  readonly lagMs: number | null;
  readonly error: string | null;
}
