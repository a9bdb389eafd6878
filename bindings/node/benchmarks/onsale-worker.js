/**
 * A buyer of the on-sale, for `slotdb bench onsale --worker-command`.
 * `dev/slotdb-bench/src/worker/external.rs` describes the line protocol.
 */

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { Database, OutcomeUnknownError, RefusedError } from "slotdb";

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const plan = JSON.parse((await lines.next()).value);
const database = Database.connect(plan.addresses, {
  token: plan.token,
  caCertificatePem: plan.ca_certificate_pem,
  tlsServerName: plan.tls_server_name,
  route: plan.route,
  timeoutMs: plan.timeout_ms,
});

// `Date.now` has whole milliseconds, so the monotonic clock is anchored at its ticks. Preemption makes a sample low.
const clockOffsetMs = Math.max(
  ...Array.from({ length: 8 }, () => {
    const nextTick = Date.now() + 1;
    while (Date.now() < nextTick);
    return nextTick - performance.now();
  }),
);
const getTimeUs = () => Math.round((clockOffsetMs + performance.now()) * 1000);

/** @param {number} timeUs */
async function sleepUntil(timeUs) {
  while (getTimeUs() < timeUs) await sleep(Math.ceil((timeUs - getTimeUs()) / 1000));
}

/**
 * @param {string} table
 * @param {string | number[][]} key
 * @param {string} value
 */
async function executeWrite(table, key, value) {
  if (typeof key === "string") {
    const { verdict } = await database.insert(table, Buffer.from(key, "base64"), Buffer.from(value, "base64"));
    return [verdict?.intentId ?? null, verdict?.outcome ?? "stored", verdict?.position ?? 0];
  }
  const transaction = database.transaction();
  for (const seat of key) transaction.create(table, seat, value);
  const { intentId, outcome, position } = await transaction.commit();
  return [intentId, outcome, position];
}

/** @param {unknown} error */
function describeFailure(error) {
  if (error instanceof RefusedError) return [null, "refused", 0];
  if (error instanceof OutcomeUnknownError) return [error.intentId, "unknown", 0];
  throw error;
}

await database.getStatus();
console.log("ready");
const loadStart = Number((await lines.next()).value);
const promises = [];
for (const [offsetUs, table, key, value] of plan.writes) {
  await sleepUntil(loadStart + offsetUs);
  const startedAt = getTimeUs();
  const promise = executeWrite(table, key, value).catch(describeFailure);
  promises.push(promise.then((result) => [startedAt, getTimeUs(), ...result]));
}
const results = await Promise.all(promises);
await sleepUntil(loadStart + plan.report_offset_us);
console.log("results", JSON.stringify(results));
