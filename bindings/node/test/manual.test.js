/** Runs the examples of docs/reference/nodejs.md. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { delimiter, dirname } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { BINARY, startServer, TIMEOUT_MS } from "./server.js";

const page = readFileSync(new URL("../../../docs/reference/nodejs.md", import.meta.url), "utf8");
const [manual = "", testingSection = ""] = page.split("\n## Testing\n");

/** @type {(text: string, variables: object) => Promise<{ stdout: string }>} */
const runExamples = (text, variables) => {
  const examples = Array.from(text.matchAll(/```js\n(.*?)```/gs), (match) => match[1]);
  assert.ok(examples.length > 0);
  const options = { env: { ...process.env, ...variables }, timeout: TIMEOUT_MS };
  return promisify(execFile)(process.execPath, ["--input-type=module", "--eval", examples.join("\n")], options);
};

test("the examples of the manual run, and their process exits by itself", async (context) => {
  await runExamples(manual, { SLOTDB_NODES: (await startServer(context)).addresses });
});

test("the manual's test starts an empty database", async () => {
  const variables = { PATH: dirname(BINARY) + delimiter + process.env.PATH, NODE_TEST_CONTEXT: undefined };
  assert.match((await runExamples(testingSection, variables)).stdout, /pass 1\b/);
});
