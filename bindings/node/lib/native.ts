/** The native module, and the calls into it. Its string arguments and results are JSON text. */

import { createRequire } from "node:module";

import { convertError } from "./errors.js";
import { decodeJson, encodeJson } from "./json.js";

export interface NativeExecutor {
  execute(callJson: string): Promise<string>;
}

export interface NativeDatabase extends NativeExecutor {
  withOptions(optionsJson: string): NativeDatabase;
  getLastPosition(): number;
  advanceLastPosition(positionJson: string): void;
  scanPages(argumentsJson: string, isWholeScan: boolean): { readPage(): Promise<string>; close(): void };
  scanPage(argumentsJson: string): Promise<string>;
  scanPageJson(argumentsJson: string): Promise<[Uint8Array, number, string | null]>;
  watch(argumentsJson: string): NativeWatch;
  view(argumentsJson: string): NativeView;
  beginTransaction(): NativeTransaction;
}

export interface NativeWatch {
  /** Gives the resume position, and the parts of a change set if there is one. */
  readChangeSet(): Promise<[number, string[]]>;
  close(): void;
}

export interface NativeView {
  readRows(): Promise<string>;
  close(): void;
}

export interface NativeTransaction extends NativeExecutor {
  /** Gives consecutive parts of the rows. */
  readRows(callJson: string): Promise<string[]>;
  addWrite(writeJson: string): void;
  commitOrRetry(): Promise<NativeTransaction | null>;
  abort(): void;
}

export const nativeModule: { Database: new (argumentsJson: string) => NativeDatabase } = createRequire(import.meta.url)(
  "./slotdb.node",
);

/** Throws at once if `call` cannot be encoded. */
export function executeCall<T>(executor: NativeExecutor, call: unknown): Promise<T> {
  return executeEncodedCall(executor, encodeJson(call));
}

export async function executeEncodedCall<T>(executor: NativeExecutor, callJson: string): Promise<T> {
  try {
    return decodeJson(await executor.execute(callJson)) as T;
  } catch (error) {
    throw convertError(error);
  }
}

export function callNative<T>(call: () => T): T {
  try {
    return call();
  } catch (error) {
    throw convertError(error);
  }
}

export async function awaitNative<T>(promise: Promise<T>): Promise<T> {
  try {
    return await promise;
  } catch (error) {
    throw convertError(error);
  }
}
