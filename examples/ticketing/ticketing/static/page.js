// The box office page. Seat states come only from the server's stream. All text is set with textContent.

import { Query, requestJson, watchSeatMap } from "./server.js";

/** @typedef {{state: "held" | "sold", hold_digest: string | null, expires_in_ms: number | null}} Seat */
/** @typedef {{seats: Record<string, Seat | null>, general_admission_sold_count?: number, event_id?: string}} SeatMapUpdate */
/** @typedef {{hold_id: string, hold_digest: string, seats: string[]}} Hold */
/** @typedef {{order_id: string, seats: string[], general_admission_count: number}} Order */
/** @typedef {{action: string, body: any, eventId: string}} Write */

const HOLD_END_MESSAGE = "The hold has ended.";

/** @type {{event_id: string, seat_rows: string[][], general_admission_capacity: number}} */
const eventInfo = await requestJson("/api/event");
const customerInput = getInput("customer");
/**
 * What survives a reload. `write` is saved before it is sent, so a reload repeats it and gets its result.
 * @type {{customer: string, write: Write | null}}
 */
const session = { customer: "", write: null, ...JSON.parse(sessionStorage.getItem("session") ?? "{}") };
/** @type {Map<string, HTMLButtonElement>} */
const seatButtons = new Map();
/** @type {Map<string, Seat & {deadline: number}>} */
const takenSeats = new Map();
/** @type {Set<string>} */
const selectedSeats = new Set();
/** @type {Hold[]} */
let holds = [];
/**
 * `null` until the orders of the present name are known.
 * @type {Order[] | null}
 */
let orders = null;
/**
 * The hold whose end the buyer is told of.
 * @type {Hold | undefined}
 */
let watchedHold;
/**
 * The hold whose end is the present message.
 * @type {Hold | undefined}
 */
let endedHold;
let soldCount = 0;
let hasSnapshot = false;
let isLive = false;
const holdsQuery = new Query(() => fetchCustomerList("holds"), applyHolds);
const ordersQuery = new Query(() => fetchCustomerList("orders"), applyOrders);

/**
 * By the id of its button, which is also its path: a write's fields, and the message for its result.
 * @type {Record<string, [() => object, (result: any) => string]>}
 */
const actions = {
  hold: [() => ({ seats: [...selectedSeats] }), (hold) => `Held ${hold.seats.join(", ")}.`],
  "hold-best": [() => ({ quantity: getInput("seat-count").valueAsNumber }), (hold) => `Held ${hold.seats.join(", ")}.`],
  extend: [getHoldFields, () => "Extended the hold."],
  release: [getHoldFields, () => "Released the hold."],
  checkout: [getHoldFields, (order) => `Bought ${describeOrder(order)}.`],
  "general-admission": [
    () => ({ quantity: getInput("quantity").valueAsNumber }),
    (order) => `Bought ${describeOrder(order)}.`,
  ],
};

customerInput.value = session.customer;
customerInput.addEventListener("change", () => {
  saveSession({ customer: customerInput.value.trim() });
  resetCustomer();
});
for (const [action, [getFields]] of Object.entries(actions)) {
  getElement(action).addEventListener("click", (event) => {
    const isDoubleClick = event.detail > 1;
    if (isDoubleClick) return;
    if (!session.customer) return showMessage("Enter your name first.");
    const body = { ...getFields(), customer: session.customer, request_id: crypto.randomUUID() };
    runWrite({ action, body, eventId: eventInfo.event_id });
  });
}
createSeatButtons();
watchSeatMap(applyUpdate, () => {
  isLive = false;
  setText("connection", "Reconnecting");
  renderPage();
});
setInterval(renderPage, 250);
resetCustomer();
if (session.write) runWrite(session.write);

/** @param {Write} write */
async function runWrite(write) {
  saveSession({ write });
  showMessage("");
  renderPage();
  try {
    const onRetry = () => showMessage("The box office is not answering. Retrying; nothing will be bought twice.");
    const result = await requestJson(`/api/${write.action}`, write, onRetry);
    const holdId = result.hold_id ?? write.body.hold_id;
    let message = actions[write.action][1](result);
    watchedHold = undefined;
    if (["release", "checkout"].includes(write.action)) {
      holds = holds.filter((hold) => hold.hold_id !== holdId);
    } else if (holdId) {
      // A retry gets the result of the first attempt, and that hold may have ended since.
      holds = (await fetchCustomerList("holds")) ?? [];
      watchedHold = holds.find((hold) => hold.hold_id === holdId);
      if (!watchedHold) message = HOLD_END_MESSAGE;
    }
    showMessage(message);
  } catch (error) {
    const { cause, message } = /** @type {Error} */ (error);
    // The reloaded page repeats the write, and shows this message beside the new event.
    if (cause === "event_changed" && write.eventId === eventInfo.event_id) return location.reload();
    watchedHold = undefined;
    showMessage(message);
  }
  if (write.action.startsWith("hold")) selectedSeats.clear();
  saveSession({ write: null });
  holdsQuery.restart();
  ordersQuery.refresh();
  renderPage();
}

/**
 * @param {SeatMapUpdate} update
 * @param {boolean} isSnapshot
 */
function applyUpdate(update, isSnapshot) {
  if (isSnapshot && update.event_id !== eventInfo.event_id) return location.reload();
  if (isSnapshot) takenSeats.clear();
  for (const [name, seat] of Object.entries(update.seats)) {
    if (seat) takenSeats.set(name, { ...seat, deadline: Date.now() + (seat.expires_in_ms ?? Infinity) });
    else takenSeats.delete(name);
  }
  soldCount = update.general_admission_sold_count ?? soldCount;
  hasSnapshot = isLive = true;
  // Another tab with the same name may have caused the change.
  const seats = Object.values(update.seats);
  if (isSnapshot || seats.length > 0) holdsQuery.refresh();
  if ("general_admission_sold_count" in update || seats.some((seat) => seat?.state === "sold")) ordersQuery.refresh();
  setText("connection", "Live");
  renderPage();
}

/** Tells the buyer of changes that they did not cause. */
function announceChanges() {
  const lostSeats = [...selectedSeats].filter((seat) => takenSeats.has(seat));
  if (lostSeats.length > 0) {
    selectedSeats.clear();
    announceLostSeats(lostSeats);
  }
  if (watchedHold && hasEnded(watchedHold)) {
    showMessage(HOLD_END_MESSAGE);
    [endedHold, watchedHold] = [watchedHold, undefined];
  }
  watchedHold ??= findActiveHold();
  // Another tab may have extended the hold during a disconnection, or bought its seats.
  if (endedHold && endedHold.hold_id === watchedHold?.hold_id) showMessage("");
  const order = orders?.find((order) => order.seats.some((seat) => endedHold?.seats.includes(seat)));
  if (order) showMessage(`Bought ${describeOrder(order)}.`);
}

/**
 * The seat map names no customer, and `holds` and `orders` lag behind it, so this reads both lists again.
 * @param {string[]} seats
 */
async function announceLostSeats(seats) {
  const { customer } = session;
  const initialMessage = `No longer available: ${seats.join(", ")}.`;
  showMessage(initialMessage);
  if (!customer) return;
  // In this order, a concurrent checkout leaves its seats in at least one list.
  /** @type {Hold[] | null} */
  const ownHolds = await fetchCustomerList("holds");
  /** @type {Order[] | null} */
  const ownOrders = await fetchCustomerList("orders");
  const isObsolete = customer !== session.customer || getElement("message").textContent !== initialMessage;
  if (!ownHolds || !ownOrders || isObsolete) return;
  const bought = seats.filter((seat) => ownOrders.some((order) => order.seats.includes(seat)));
  const remaining = seats.filter((seat) => takenSeats.has(seat) && !bought.includes(seat));
  const held = remaining.filter((seat) => ownHolds.some((hold) => hold.seats.includes(seat)));
  const lost = remaining.filter((seat) => !held.includes(seat));
  const sentences = [];
  if (bought.length > 0) sentences.push(`You already bought ${bought.join(", ")}.`);
  if (held.length > 0) sentences.push(`You already hold ${held.join(", ")}.`);
  if (lost.length > 0) sentences.push(`Someone else took ${lost.join(", ")}.`);
  if (ownHolds.length === 0) sentences.push("Choose your seats again.");
  showMessage(sentences.join(" "));
}

function renderPage() {
  if (!session.write) announceChanges();
  const ownSeats = holds.flatMap(listLiveSeats);
  const hasHold = ownSeats.length > 0;
  for (const [seat, button] of seatButtons) {
    const freeState = selectedSeats.has(seat) ? "selected" : "free";
    const publicState = isLive ? (takenSeats.get(seat)?.state ?? freeState) : "unknown";
    const state = ownSeats.includes(seat) ? "own" : publicState;
    button.dataset.state = state;
    button.title = `${seat}: ${state}`;
    button.disabled = hasHold || state !== freeState;
  }
  getElement("controls").toggleAttribute("disabled", !hasSnapshot || session.write !== null);
  getElement("hold").toggleAttribute("disabled", hasHold || !isLive || selectedSeats.size === 0);
  getElement("hold-best").toggleAttribute("disabled", hasHold || !isLive);
  customerInput.toggleAttribute("disabled", hasHold);
  for (const id of ["extend", "release", "checkout"]) getElement(id).toggleAttribute("disabled", !hasHold);
  const seconds = Math.ceil(((takenSeats.get(ownSeats[0])?.deadline ?? 0) - Date.now()) / 1000);
  const time = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  setText("countdown", hasHold ? `Your hold ends in ${time}` : "");
  setText("remaining", isLive ? `${eventInfo.general_admission_capacity - soldCount} remaining` : "");
}

/**
 * A hold ends at its deadline, even if the stream is disconnected.
 * @param {Hold | undefined} hold
 */
function listLiveSeats(hold) {
  return listMappedSeats(hold).filter((name) => (takenSeats.get(name)?.deadline ?? 0) > Date.now());
}

/** @param {Hold | undefined} hold */
function listMappedSeats(hold) {
  return hold?.seats.filter((name) => takenSeats.get(name)?.hold_digest === hold.hold_digest) ?? [];
}

/**
 * A hold that is not in the seat map may be newer than the map, so only the server's list shows its end.
 * @param {Hold} hold
 */
function hasEnded(hold) {
  const isOverdue = listMappedSeats(hold).length > 0 && listLiveSeats(hold).length === 0;
  return isOverdue || !holds.some(({ hold_id }) => hold_id === hold.hold_id);
}

/** The hold that the buttons apply to. Any other hold of the customer follows it. */
function findActiveHold() {
  return holds.find((hold) => listLiveSeats(hold).length > 0);
}

function getHoldFields() {
  const hold = findActiveHold();
  return { hold_id: hold?.hold_id, seats: hold?.seats };
}

function createSeatButtons() {
  for (const seats of eventInfo.seat_rows) {
    const row = getElement("seat-map").appendChild(document.createElement("div"));
    for (const seat of seats) {
      const button = row.appendChild(document.createElement("button"));
      button.textContent = seat;
      button.addEventListener("click", () => {
        if (!selectedSeats.delete(seat)) selectedSeats.add(seat);
        renderPage();
      });
      seatButtons.set(seat, button);
    }
  }
}

/** Removes what the page shows of the previous name. */
function resetCustomer() {
  watchedHold = endedHold = undefined;
  applyHolds([]);
  applyOrders(null);
  holdsQuery.restart();
  ordersQuery.restart();
}

/**
 * Returns `null` if the server refuses the name.
 * @param {"holds" | "orders"} name
 */
async function fetchCustomerList(name) {
  const { customer } = session;
  if (!customer) return [];
  return requestJson(`/api/${name}?${new URLSearchParams({ customer })}`).catch((error) => {
    if (customer === session.customer) showMessage(error.message);
    return null;
  });
}

/** @param {Hold[] | null} result */
function applyHolds(result) {
  holds = result ?? [];
  renderPage();
}

/** @param {Order[] | null} result */
function applyOrders(result) {
  orders = result;
  setText("orders-heading", session.customer ? `Orders of ${session.customer}${orders ? "" : " (loading)"}` : "Orders");
  const items = orders?.map((order) =>
    Object.assign(document.createElement("li"), { textContent: describeOrder(order) }),
  );
  getElement("orders").replaceChildren(...(items ?? []));
  renderPage();
}

/** @param {Order} order */
function describeOrder(order) {
  return order.seats.join(", ") || `${order.general_admission_count} general admission`;
}

/** @param {Partial<typeof session>} changes */
function saveSession(changes) {
  sessionStorage.setItem("session", JSON.stringify(Object.assign(session, changes)));
}

/** @param {string} message */
function showMessage(message) {
  endedHold = undefined;
  setText("message", message);
}

/**
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  getElement(id).textContent = text;
}

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}
