/** Native memory of watches and scans. Each case has its own process, whose heap gives no reason for a collection. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { Database } from "slotdb";

import { startServer, TIMEOUT_MS } from "./server.js";

const REQUEST_COUNT = 150;

/** Each request leaves about 4 MB unread. The second element is the limit of the process's growth in MiB. */
const CASES = {
  "a closed watch": ["const watch = createWatch(); await watch.readChangeSet(); watch.close(); kept.push(watch)", 100],
  "an unreachable watch": ["for await (const _ of createWatch()) break", 300],
  "a returned scan": [
    `const pages = database.scanPages("rows", { pageRows: 4 });
    await pages.next(); await pages.next(); await waitForReadAhead(); await pages.return(); kept.push(pages)`,
    100,
  ],
};

for (const [name, [request, maxGrowthMib]] of Object.entries(CASES)) {
  test(`${name} releases its unread rows`, async (context) => {
    const { addresses } = await startServer(context, () => ["serve", "--bucket", "memory", "--listen", "127.0.0.1:0"]);
    const database = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
    const after = await database.createTable("rows");
    for (let key = 0; key < 12; key++) await database.insert("rows", key, Buffer.alloc(key < 8 ? 1 : 1_000_000, 1));
    const script = `import { Database } from ${JSON.stringify(import.meta.resolve("slotdb"))};
      const database = Database.connect(${JSON.stringify(addresses)}, { timeoutMs: ${TIMEOUT_MS} });
      const createWatch = () => database.watch("rows", { after: ${after} });
      const waitForReadAhead = () => new Promise((resolve) => setTimeout(resolve, 10));
      const kept = [];
      const initialBytes = process.memoryUsage.rss();
      for (let index = 0; index < ${REQUEST_COUNT}; index++) { ${request} }
      console.log(Math.round((process.memoryUsage.rss() - initialBytes) / 2 ** 20).toString());`;
    // The young generation has the size that it reaches in an application.
    const nodeArguments = ["--min-semi-space-size=16", "--input-type=module", "--eval", script];
    const growthMib = Number(execFileSync(process.execPath, nodeArguments).toString());
    context.diagnostic(`the process grew by ${growthMib} MiB`);
    assert.ok(growthMib < Number(maxGrowthMib));
  });
}
