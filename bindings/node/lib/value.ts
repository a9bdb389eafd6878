/**
 * The JSON text of row values, operands and fields. A part that `JSON.stringify` would drop or change is either
 * written exactly or refused with its path and its type.
 *
 * An insert or an idempotency key that is sent again is compared by this text, so it must never change.
 */

import { types } from "node:util";

import { InvalidInputError } from "./errors.js";
import { isExactNumber } from "./exact-number.js";

/** The limit of the nodes, which also ends the traversal of a cycle. */
const MAX_JSON_DEPTH = 64;
/** `JSON.stringify` escapes a surrogate only if it is unpaired. */
const LONE_SURROGATE_ESCAPE = /(?<!\\)(?:\\\\)*\\ud/;

/**
 * Why `date` is refused. Nodes compare strings, and stored rows hold one instant with three decimals from Node.js and
 * with six from Python, so only the caller knows which string matches its data.
 */
export function describeRefusedDate(date: Date): string {
  if (Number.isNaN(date.getTime())) return "the Date is invalid";
  if (date.getUTCFullYear() < 0 || date.getUTCFullYear() > 9999) {
    return "the Date is outside the years 0 to 9999, so its string would not sort by time";
  }
  const text = date.toISOString();
  return (
    `a Date has two possible strings; pass "${text}", from toISOString(), to match rows that Node.js has written, ` +
    `or "${text.replace("Z", "000Z")}" to match a Python datetime`
  );
}

/** An error's path starts with `parameter`. */
export function encodeValue(parameter: string, value: unknown): string {
  if (isPlainJson(value, 0)) {
    const text = JSON.stringify(value);
    if (!text.includes("\\ud")) return text;
  }
  return encodePart(value, [parameter]);
}

/** Whether `JSON.stringify`, which is several times faster than `encodePart`, keeps all of `value` but its strings. */
function isPlainJson(value: unknown, depth: number): boolean {
  if (typeof value === "string" || typeof value === "boolean" || value === null) return true;
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER && !Object.is(value, -0);
  if (typeof value !== "object" || depth >= MAX_JSON_DEPTH || "toJSON" in value) return false;
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) if (!isPlainJson(value[index], depth + 1)) return false;
    return !hasNamedProperty(value);
  }
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  for (const name in value) if (!isPlainJson((value as Record<string, unknown>)[name], depth + 1)) return false;
  return findSymbolKey(value) === undefined;
}

/** The parameter, then the index or the name at each level. */
type Path = [string, ...(string | number)[]];

function encodePart(part: unknown, path: Path): string {
  const value = applyToJson(part, path);
  if (typeof value === "string") return encodeString(value, path);
  if (typeof value === "number") return encodeNumber(value, path);
  if (typeof value === "boolean" || typeof value === "bigint" || value === null) return String(value);
  if (isExactNumber(value)) return value.text;
  if (!Array.isArray(value) && !isPlainObject(value)) {
    if (types.isDate(value)) throw createError(path, describeRefusedDate(value));
    throw createError(path, `the type ${getTypeName(value)} has no JSON form${getAdvice(value)}`);
  }
  if (path.length > MAX_JSON_DEPTH)
    throw createError(path, `the value has a cycle or more than ${MAX_JSON_DEPTH} levels`);
  if (Array.isArray(value)) {
    const elements = Array.from(value, (element, index) => encodeChild(element, index, path));
    if (hasNamedProperty(value)) {
      throw createError([...path, String(Object.keys(value).at(-1))], "a JSON array has no named properties");
    }
    return `[${elements.join(",")}]`;
  }
  const symbolKey = findSymbolKey(value);
  if (symbolKey !== undefined) throw createError(path, `the key ${String(symbolKey)} is a symbol, not a string`);
  const members = Object.keys(value).map(
    (name) => `${encodeString(name, path)}:${encodeChild(value[name], name, path)}`,
  );
  return `{${members.join(",")}}`;
}

function encodeChild(child: unknown, subscript: string | number, path: Path): string {
  path.push(subscript);
  const text = encodePart(child, path);
  path.pop();
  return text;
}

/** An object with a `toJSON` method, other than a `Date`, chooses its own JSON form. An invalid one returns `null`. */
function applyToJson(value: unknown, path: Path): unknown {
  if (typeof value !== "object" || value === null || !("toJSON" in value)) return value;
  if (typeof value.toJSON !== "function" || isExactNumber(value) || ArrayBuffer.isView(value)) return value;
  if (types.isDate(value)) return value;
  let converted: unknown;
  try {
    converted = value.toJSON(path.length > 1 ? String(path.at(-1)) : "value");
  } catch (error) {
    throw createError(path, `toJSON of the ${getTypeName(value)} threw ${error}`, { cause: error });
  }
  if (converted === null) throw createError(path, `the ${getTypeName(value)} is invalid: its toJSON returned null`);
  return converted;
}

function encodeString(string: string, path: Path): string {
  const text = JSON.stringify(string);
  if (text.includes("\\ud") && LONE_SURROGATE_ESCAPE.test(text))
    throw createError(path, "a string contains a lone surrogate");
  return text;
}

function encodeNumber(number: number, path: Path): string {
  if (!Number.isFinite(number)) throw createError(path, `the number ${number} is not a JSON number`);
  if (Object.is(number, -0)) return "-0";
  // With an exponent it is read back as a `number`, not as a `bigint`.
  return Math.abs(number) > Number.MAX_SAFE_INTEGER ? number.toExponential() : String(number);
}

/** `array` must have no holes. */
function hasNamedProperty(array: unknown[]): boolean {
  return Object.values(array).length !== array.length;
}

function findSymbolKey(object: object): symbol | undefined {
  const keys = Object.getOwnPropertySymbols(object);
  return keys.length === 0 ? undefined : keys.find((key) => Object.prototype.propertyIsEnumerable.call(object, key));
}

/** Whether `value` is an object literal of any realm, such as a `vm` context, or inherits no property. */
export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== "object" || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) return true;
  // The prototype of a class with `extends null` has no parent either, but has getters that are not enumerable.
  const isBuiltIn = (name: string) => Object.hasOwn(Object.prototype, name);
  return (
    Object.getPrototypeOf(prototype) === null &&
    Object.keys(prototype).length === 0 &&
    Object.getOwnPropertyNames(prototype).every(isBuiltIn)
  );
}

export function getTypeName(value: unknown): string {
  if (value === null) return "null";
  return typeof value === "object" ? Object.getPrototypeOf(value)?.constructor?.name || "object" : typeof value;
}

function getAdvice(value: unknown): string {
  if (value === undefined) return "; use null or omit it";
  if (types.isPromise(value)) return "; await it";
  if (ArrayBuffer.isView(value) || types.isAnyArrayBuffer(value) || getTypeName(value) === "Blob") {
    return "; bytes must be a Uint8Array that is the whole row value";
  }
  return typeof value === "object" ? "; convert it to a primitive, an array or a plain object" : "";
}

function createError([parameter, ...subscripts]: Path, reason: string, options?: ErrorOptions): InvalidInputError {
  const path = parameter + subscripts.map((subscript) => `[${JSON.stringify(subscript)}]`).join("");
  return new InvalidInputError(`${path}: ${reason}`, options);
}
