/** Reading a scan or a watch, which never ends or skips a result after an error. */

import { SlotdbError } from "./errors.js";

/** Runs concurrent reads in order. A result of `null` is the end. */
export class SequentialReader<T> {
  readonly #readNext: () => Promise<T | null>;
  /** It rejects only once a result is lost. */
  #previousRead: Promise<unknown> = Promise.resolve();

  constructor(readNext: () => Promise<T | null>) {
    this.#readNext = readNext;
  }

  /** A `SlotdbError` consumes nothing. Any other error is from converting a result, so every later read repeats it. */
  read(): Promise<T | null> {
    const result = this.#previousRead.then(this.#readNext);
    this.#previousRead = result.then(
      () => {},
      (error) => (error instanceof SlotdbError ? undefined : Promise.reject(error)),
    );
    this.#previousRead.catch(() => {});
    return result;
  }

  /** A generator would end at its first error. `return` calls `closeSource` after the pending reads. */
  createIterator(closeSource: () => void = () => {}): AsyncIterableIterator<T> {
    let isReturned = false;
    const iterator: AsyncIterableIterator<T> = {
      next: async () => {
        const value = isReturned ? null : await this.read();
        return value === null ? { done: true, value: undefined } : { done: false, value };
      },
      return: async (value) => {
        isReturned = true;
        this.#previousRead.then(closeSource, closeSource);
        return { done: true, value };
      },
      [Symbol.asyncIterator]: () => iterator,
    };
    return iterator;
  }
}
