/** Guards on how methods and closures are called, for callers without a type checker. */

import { types } from "node:util";

import { InvalidInputError } from "./errors.js";
import { describeArgument } from "./wire.js";

type MethodName<T> = {
  [Name in keyof T & string]: T[Name] extends (...values: never[]) => unknown ? Name : never;
}[keyof T & string];

/**
 * Makes each method refuse arguments after its parameters, such as an idempotency key that would be ignored.
 * `close` takes any, because it serves as an event listener.
 */
export function limitArguments<T extends object>(
  target: T,
  parameterCounts: Record<Exclude<MethodName<T>, "close">, number>,
): void {
  for (const [name, count] of Object.entries<number>(parameterCounts)) {
    const method = Reflect.get(target, name) as (...values: unknown[]) => unknown;
    const isAsync = types.isAsyncFunction(method);
    Reflect.set(target, name, function callMethod(this: T, ...values: unknown[]) {
      const index = values.findLastIndex((value) => value !== undefined);
      if (index < count) return method.apply(this, values);
      const error = new InvalidInputError(
        `${name} takes at most ${count} arguments, but argument ${index + 1} is ${describeArgument(values[index])}`,
      );
      if (isAsync) return Promise.reject(error);
      throw error;
    });
  }
}

/** Refuses a result whose code would run only after the commit, or never. */
export function checkClosureResult<T>(result: T): T {
  if (!types.isGeneratorObject(result)) return result;
  throw new InvalidInputError("body returned a generator, whose code has not run, so nothing was committed");
}
