/**
 * The JSON text of the native module's arguments and results.
 *
 * `JSON.parse` offers no access to a number's text, so a number that it would change passes through it as a string
 * with a random marker, which stored text cannot predict.
 */

import { ExactNumber, isExactNumber } from "./exact-number.js";
import { encodeValue, isPlainObject } from "./value.js";

/** Such a string needs no escapes, and quoting it is faster than `JSON.stringify`. */
const IDENTIFIER = /^\w{0,64}$/;

/** JSON text that `encodeJson` copies. */
export class EncodedJson {
  constructor(readonly text: string) {}
}

/**
 * Encodes arguments, in which `undefined` is an omitted option and -0 is the integer 0. An error names `parameter`,
 * or the innermost property. A row value must be an `EncodedJson`.
 */
export function encodeJson(value: unknown, parameter = "argument"): string {
  if (value instanceof EncodedJson) return value.text;
  if (value === undefined) return "null";
  if (Number.isSafeInteger(value)) return String(value);
  if (typeof value === "string" && IDENTIFIER.test(value)) return `"${value}"`;
  let text = "";
  if (Array.isArray(value)) {
    for (const element of value) text += (text && ",") + encodeJson(element, parameter);
    return `[${text}]`;
  }
  if (!isPlainObject(value) || isExactNumber(value)) return encodeValue(parameter, value);
  for (const name in value) {
    if (value[name] !== undefined) text += `${text && ","}${encodeJson(name)}:${encodeJson(value[name], name)}`;
  }
  return `{${text}}`;
}

/** Decodes a result of the native module. One with marked numbers has the form `#MARKER JSON`. */
export function decodeJson(text: string): unknown {
  if (!text.startsWith("#")) return JSON.parse(text);
  const markerEnd = text.indexOf(" ");
  return restoreNumbers(JSON.parse(text.slice(markerEnd)), text.slice(1, markerEnd));
}

function restoreNumbers(value: unknown, marker: string): unknown {
  if (typeof value === "string") return value.startsWith(marker) ? parseNumber(value.slice(marker.length)) : value;
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) value[index] = restoreNumbers(value[index], marker);
  } else if (typeof value === "object" && value !== null) {
    const fields = value as Record<string, unknown>;
    // `JSON.parse` has made each name an own property, so assigning `__proto__` sets no prototype.
    for (const name of Object.keys(fields)) fields[name] = restoreNumbers(fields[name], marker);
  }
  return value;
}

function parseNumber(text: string): bigint | ExactNumber {
  return /[.eE]/.test(text) ? new ExactNumber(text) : BigInt(text);
}
