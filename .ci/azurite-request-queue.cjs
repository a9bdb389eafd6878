// Preloaded into Azurite, so that it starts one request in each iteration of its event loop, in order of arrival.
//
// Node.js 20 accepts one connection in each iteration. If an iteration serves every open connection, a busy
// Azurite accepts about one a second, and requests on new connections time out. See journal/bugs/azurite-accepts-no-connections.md.
const { Server } = require("node:http");

const emit = Server.prototype.emit;
const queue = [];

function startNextRequest() {
  const startRequest = queue.shift();
  if (queue.length > 0) setImmediate(startNextRequest);
  startRequest();
}

Server.prototype.emit = function (eventName, ...values) {
  const emitEvent = () => emit.call(this, eventName, ...values);
  if (eventName !== "request") return emitEvent();
  if (queue.push(emitEvent) === 1) setImmediate(startNextRequest);
  return true;
};
