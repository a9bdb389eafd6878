/** Client for slotdb, a transactional database on object storage. Start with `Database.connect`. */

export { Database, type View, type Watch } from "./database.js";
export { InvalidInputError, OutcomeUnknownError, type RefusalReason, RefusedError, SlotdbError } from "./errors.js";
export { ExactNumber } from "./exact-number.js";
export type { ReadWriteTransaction, TransactionBuilder } from "./transaction.js";
export type * from "./types.js";
