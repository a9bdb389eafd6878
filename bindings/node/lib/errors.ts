/** Errors, grouped by what the caller does next. A rejected transaction is a `Verdict`, not an error. */

export type RefusalReason =
  | "overloaded"
  | "unavailable"
  | "permission_denied"
  | "not_retained"
  | "contention"
  | "wrong_database"
  | "sealed"
  | "closed";

export class SlotdbError extends Error {}

/** Nothing was applied, and the same request would fail again. */
export class InvalidInputError extends SlotdbError {
  override readonly name = "InvalidInputError";
}

/** Nothing was applied and nothing will be. The request may be sent again. */
export class RefusedError extends SlotdbError {
  override readonly name = "RefusedError";

  constructor(
    message: string,
    readonly reason: RefusalReason,
  ) {
    super(message);
  }
}

/** The write may have been applied, or may be applied later. `resolveIntent(intentId)` decides which. */
export class OutcomeUnknownError extends SlotdbError {
  override readonly name = "OutcomeUnknownError";

  constructor(
    message: string,
    readonly intentId: string,
  ) {
    super(message);
  }
}

/** Builds the typed error from one of the native module, whose message is JSON. */
export function convertError(error: unknown): unknown {
  const message = (error as Partial<Error> | null)?.message;
  if (error instanceof SlotdbError || !message?.startsWith("{")) return error;
  const fields: { kind: string; message: string; reason: RefusalReason; intent_id: string } = JSON.parse(message);
  if (fields.kind === "refused") return new RefusedError(fields.message, fields.reason);
  if (fields.kind === "outcome_unknown") return new OutcomeUnknownError(fields.message, fields.intent_id);
  return new InvalidInputError(fields.message);
}
