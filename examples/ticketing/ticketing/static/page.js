// The box office page. Seat states come only from the server's stream. All text is set with textContent.

import { requestJson, watchSeatMap } from "./server.js";

/** @typedef {{state: "held" | "sold", hold_digest: string | null, expires_in_ms: number | null}} Seat */
/** @typedef {{seats: Record<string, Seat | null>, general_admission_sold_count?: number}} SeatMapUpdate */
/** @typedef {{hold_id: string, hold_digest: string, seats: string[]}} Hold */
/** @typedef {{order_id: string, seats: string[], general_admission_count: number}} Order */
/** @typedef {{action: string, body: object}} Write */

/** @type {{seat_rows: string[][], general_admission_capacity: number}} */
const eventInfo = await requestJson("/api/event", undefined);
const customerInput = getInput("customer");
/**
 * What survives a reload. `write` is saved before it is sent, so a reload repeats it and gets its result.
 * @type {{customer: string, hold: Hold | null, write: Write | null}}
 */
const session = { customer: "", hold: null, write: null, ...JSON.parse(sessionStorage.getItem("session") ?? "{}") };
/** @type {Map<string, HTMLButtonElement>} */
const seatButtons = new Map();
/** @type {Map<string, Seat & {deadline: number}>} */
const takenSeats = new Map();
/** @type {Set<string>} */
const selectedSeats = new Set();
let soldCount = 0;
let hadHold = false;
let ordersRequestCount = 0;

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
  loadOrders();
});
for (const [action, [getFields]] of Object.entries(actions)) {
  getElement(action).addEventListener("click", (event) => {
    const isDoubleClick = event.detail > 1;
    if (isDoubleClick) return;
    if (!session.customer) return showMessage("Enter your name first.");
    runWrite({ action, body: { ...getFields(), customer: session.customer, request_id: crypto.randomUUID() } });
  });
}
createSeatButtons();
watchSeatMap(applyUpdate, () => setText("connection", "Reconnecting"));
setInterval(renderPage, 250);
loadOrders();
if (session.write) runWrite(session.write);

/** @param {Write} write */
async function runWrite(write) {
  saveSession({ write });
  showMessage("");
  renderPage();
  try {
    const onRetry = () => showMessage("The box office is not answering. Retrying; nothing will be bought twice.");
    const result = await requestJson(`/api/${write.action}`, write.body, onRetry);
    if (result.hold_id) session.hold = result;
    if (["release", "checkout"].includes(write.action)) session.hold = null;
    showMessage(actions[write.action][1](result));
  } catch (error) {
    showMessage(/** @type {Error} */ (error).message);
  }
  if (write.action.startsWith("hold")) selectedSeats.clear();
  hadHold = false;
  saveSession({ write: null });
  renderPage();
  loadOrders();
}

/**
 * @param {SeatMapUpdate} update
 * @param {boolean} isSnapshot
 */
function applyUpdate(update, isSnapshot) {
  if (isSnapshot) takenSeats.clear();
  for (const [name, seat] of Object.entries(update.seats)) {
    if (seat) takenSeats.set(name, { ...seat, deadline: Date.now() + (seat.expires_in_ms ?? Infinity) });
    else takenSeats.delete(name);
  }
  soldCount = update.general_admission_sold_count ?? soldCount;
  setText("connection", "Live");
  renderPage();
}

/** Tells the buyer of changes that they did not cause. */
function announceChanges() {
  const lostSeats = [...selectedSeats].filter((seat) => takenSeats.has(seat));
  if (lostSeats.length > 0) {
    selectedSeats.clear();
    showMessage(`Someone else took ${lostSeats.join(", ")}. Choose your seats again.`);
  }
  const hasHold = listOwnSeats().length > 0;
  if (hadHold && !hasHold) showMessage("The hold has ended.");
  hadHold = hasHold;
}

function renderPage() {
  if (!session.write) announceChanges();
  const ownSeats = listOwnSeats();
  const hasHold = ownSeats.length > 0;
  for (const [seat, button] of seatButtons) {
    const freeState = selectedSeats.has(seat) ? "selected" : "free";
    const state = ownSeats.includes(seat) ? "own" : (takenSeats.get(seat)?.state ?? freeState);
    button.dataset.state = state;
    button.title = `${seat}: ${state}`;
    button.disabled = hasHold || state !== freeState;
  }
  getElement("controls").toggleAttribute("disabled", session.write !== null);
  getElement("hold").toggleAttribute("disabled", hasHold || selectedSeats.size === 0);
  for (const id of ["customer", "hold-best"]) getElement(id).toggleAttribute("disabled", hasHold);
  for (const id of ["extend", "release", "checkout"]) getElement(id).toggleAttribute("disabled", !hasHold);
  const seconds = Math.ceil(((takenSeats.get(ownSeats[0])?.deadline ?? 0) - Date.now()) / 1000);
  const time = `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
  setText("countdown", hasHold ? `Your hold ends in ${time}` : "");
  setText("remaining", `${eventInfo.general_admission_capacity - soldCount} remaining`);
}

/** A hold ends at its deadline, even if the stream is disconnected. */
function listOwnSeats() {
  return [...takenSeats]
    .filter(([, seat]) => seat.hold_digest === session.hold?.hold_digest && seat.deadline > Date.now())
    .map(([name]) => name);
}

function getHoldFields() {
  return { hold_id: session.hold?.hold_id, seats: session.hold?.seats };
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

async function loadOrders() {
  const [{ customer }, requestNumber] = [session, ++ordersRequestCount];
  const path = `/api/orders?${new URLSearchParams({ customer })}`;
  /** @type {Order[] | undefined} */
  const orders = customer ? await requestJson(path, undefined).catch((error) => showMessage(error.message)) : [];
  if (requestNumber !== ordersRequestCount) return;
  setText("orders-heading", customer ? `Orders of ${customer}` : "Orders");
  const items = orders?.map((order) =>
    Object.assign(document.createElement("li"), { textContent: describeOrder(order) }),
  );
  getElement("orders").replaceChildren(...(items ?? []));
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
