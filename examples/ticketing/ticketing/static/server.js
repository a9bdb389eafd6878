// Requests to the server and its stream of seat map updates. Both continue through an outage.

const RETRY_DELAY_MS = 1000;
const ATTEMPT_TIMEOUT_MS = 3000;
/** The server sends an update at least every 2 s while it can reach the database. */
const SILENCE_TIMEOUT_MS = 5000;

/**
 * Repeats the request until the server decides it, so a write's `body` must have a request_id.
 * The `cause` of an error is the server's reason.
 * @param {string} path
 * @param {{body: object, eventId: string}} [write]
 * @param {() => void} [onRetry]
 */
export async function requestJson(path, write, onRetry) {
  const options = write && {
    method: "POST",
    headers: { "Content-Type": "application/json", "Event-Id": encodeURIComponent(write.eventId) },
    body: JSON.stringify(write.body),
  };
  for (;;) {
    const signal = AbortSignal.timeout(ATTEMPT_TIMEOUT_MS);
    const response = await fetch(path, { ...options, signal }).catch(() => null);
    const result = response && response.status < 500 ? await response.json().catch(() => null) : null;
    if (result && response?.ok) return result;
    if (result) throw new Error(result.message, { cause: result.reason });
    onRetry?.();
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}

/** A query that is repeated on demand, with one request at a time. */
export class Query {
  #isRunning = false;
  #isDue = false;
  #isObsolete = false;

  /**
   * @param {() => Promise<any>} fetchResult
   * @param {(result: any) => void} onResult
   */
  constructor(fetchResult, onResult) {
    this.fetchResult = fetchResult;
    this.onResult = onResult;
  }

  async refresh() {
    this.#isDue = true;
    if (this.#isRunning) return;
    this.#isRunning = true;
    while (this.#isDue) {
      this.#isDue = this.#isObsolete = false;
      const result = await this.fetchResult();
      if (!this.#isObsolete) this.onResult(result);
    }
    this.#isRunning = false;
  }

  /** As `refresh`, and discards the result of the running request. */
  restart() {
    this.#isObsolete = true;
    this.refresh();
  }
}

/**
 * It is a WebSocket because a browser allows all its tabs only six HTTP connections to one server.
 * @param {(update: any, isSnapshot: boolean) => void} onUpdate
 * @param {() => void} onDisconnection
 */
export function watchSeatMap(onUpdate, onDisconnection) {
  const socket = new WebSocket(`ws://${location.host}/api/seat-map`);
  const reconnect = () => {
    clearTimeout(timer);
    socket.onclose = socket.onmessage = null;
    socket.close();
    onDisconnection();
    setTimeout(watchSeatMap, RETRY_DELAY_MS, onUpdate, onDisconnection);
  };
  let timer = setTimeout(reconnect, SILENCE_TIMEOUT_MS);
  let isSnapshot = true;
  socket.onclose = reconnect;
  socket.onmessage = (event) => {
    clearTimeout(timer);
    timer = setTimeout(reconnect, SILENCE_TIMEOUT_MS);
    onUpdate(JSON.parse(event.data), isSnapshot);
    isSnapshot = false;
  };
}
