import { InvalidInputError } from "./errors.js";

const JSON_NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/;

/** A JSON number as text. A stored fraction that a `number` would round is read as one, and is written back unchanged. */
export class ExactNumber {
  readonly text: string;
  /** `structuredClone` copies no class. No stored value has a NaN, so this identifies a copy as a number. */
  readonly exactNumberMarker: number = Number.NaN;

  constructor(text: string) {
    if (typeof text !== "string" || !JSON_NUMBER.test(text)) {
      throw new InvalidInputError(`text must be a string that holds a JSON number, not ${typeof text} ${String(text)}`);
    }
    this.text = text;
    Object.freeze(this);
  }

  /** The nearest `number`, which arithmetic operators use. */
  valueOf(): number {
    return Number(this.text);
  }

  toString(): string {
    return this.text;
  }

  /** `JSON.stringify` can keep the digits only in a string. */
  toJSON(): string {
    return this.text;
  }
}

/** Compares properties, since a structured clone has no class, and another realm has its own copy of this module. */
export function isExactNumber(value: unknown): value is ExactNumber {
  if (typeof value !== "object" || value === null) return false;
  const { exactNumberMarker, text } = value as Partial<ExactNumber>;
  return (
    Number.isNaN(exactNumberMarker) &&
    Object.keys(value).length === 2 &&
    typeof text === "string" &&
    JSON_NUMBER.test(text)
  );
}
