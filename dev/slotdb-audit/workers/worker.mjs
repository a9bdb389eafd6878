/**
 * Calls the Node.js client from concurrent tasks and threads, and prints each call as src/record/external.rs defines.
 * The event loops stall at times, and threads are terminated while their reads are in flight.
 */

import { randomInt } from "node:crypto";
import { writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, Worker, workerData } from "node:worker_threads";
import { Database, OutcomeUnknownError, RefusedError } from "slotdb";

const TIMEOUT_MS = 2000;
const TASK_COUNT = 8;
/** Above the counters that have bounds. */
const COUNTER = 101;

const { addresses, stopFlag, isReadOnly } = workerData ?? {
  addresses: process.argv[2],
  stopFlag: new Int32Array(new SharedArrayBuffer(4)),
  isReadOnly: false,
};
const database = Database.connect(addresses, { timeoutMs: TIMEOUT_MS });
const clientIndex = randomInt(2 ** 20, 2 ** 30);
let nextTag = clientIndex * 2 ** 22;

const isStopped = () => Atomics.load(stopFlag, 0) === 1;
const getTimeUs = () => Number(process.hrtime.bigint() / 1000n);
const startThread = (isReadOnly) =>
  new Worker(new URL(import.meta.url), { workerData: { addresses, stopFlag, isReadOnly } });

// No top-level await: V8 in Node.js 20 aborts the process if a thread is terminated while it starts such a module.
for (let index = 0; index < TASK_COUNT; index++) runCalls();
if (isMainThread) runThreads();

async function runThreads() {
  process.stdin.on("end", () => Atomics.store(stopFlag, 0, 1)).resume();
  startThread(false);
  while (!isStopped()) {
    const thread = startThread(true);
    await sleep(randomInt(50, 1000));
    await thread.terminate();
  }
}

async function runCalls() {
  while (!isStopped()) {
    const [tag, startUs] = [nextTag++, getTimeUs()];
    if (isReadOnly) {
      await scanRows("counters", []);
      await sleep(10);
    } else if (randomInt(2)) {
      const transaction = database.transaction().increment("counters", COUNTER, "count", 1);
      const result = await getWriteResult(transaction.update("counters", COUNTER, { tag }).commit());
      writeCall(startUs, { increment: { counter: COUNTER, tag, result } });
      await scanRows("counters", []);
    } else {
      // Few orders share a period, and no other reader scans it.
      const period = -Math.floor(tag / 8);
      const route = ["auto", "direct", "log"][randomInt(3)];
      const receipt = database.withOptions({ route }).insert("orders", [period, tag], { tag, reference: period });
      const result = await getWriteResult(receipt.then(({ verdict }) => verdict));
      if (result === "stored" && route !== "direct") throw new Error(`an insert on route ${route} got no verdict`);
      writeCall(startUs, { insert: { period, tag, result } });
      await scanRows("orders", [period]);
    }
    if (randomInt(400) === 0) Atomics.wait(stopFlag, 0, 0, randomInt(500));
  }
}

async function scanRows(table, prefix) {
  const [startUs, isLocal] = [getTimeUs(), randomInt(2) === 0];
  try {
    const handle = database.withOptions({ consistency: isLocal ? "local" : "strong" });
    const page = await handle.scan(table, prefix.length ? { prefix } : {});
    const rows = page.rows.map((row) => [row.key, row.value, row.version]);
    writeCall(startUs, { scan: { table, prefix, is_local: isLocal, position: page.position, rows } });
  } catch (error) {
    if (!(error instanceof RefusedError)) throw error;
    await sleep(20);
  }
}

async function getWriteResult(write) {
  try {
    const verdict = await write;
    if (verdict && !verdict.committed) throw new Error(`a write without checks got ${JSON.stringify(verdict)}`);
    return verdict ? { committed: verdict.position } : "stored";
  } catch (error) {
    if (error instanceof RefusedError) return { refused: error.message };
    if (error instanceof OutcomeUnknownError) return { unknown: error.intentId };
    throw error;
  }
}

function writeCall(startUs, request) {
  writeSync(1, `${JSON.stringify({ client_index: clientIndex, start_us: startUs, end_us: getTimeUs(), ...request })}\n`);
}
