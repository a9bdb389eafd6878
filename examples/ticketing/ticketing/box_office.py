"""The box office. Each write is one transaction, built from the request alone, so a retry is identical.

Table      Key                            Value
seats      (event, row, number)           {}, for each seat of the event
inventory  (event, row, number)           {state: "held", hold_id, hold_digest, customer} with a TTL, or {state: "sold"}
inventory  (event, "general_admission")   {sold_count}, at most the capacity
customers  (event, customer)              {ticket_count}, at most the limit
orders     (event, order id)              {event, customer, seats, general_admission_count}

A seat that is not in inventory is free. Holds are not in ticket_count, since expiry cannot decrement a counter, so
they are counted before each transaction that adds tickets.
"""

import asyncio
import hashlib
import time
from collections.abc import AsyncGenerator, Iterable
from dataclasses import dataclass
from typing import Any, Literal, NotRequired, TypedDict
from weakref import WeakValueDictionary

import slotdb

from .model import Event, HeldSeatsRequest, QuantityRequest, SeatsRequest, WriteRequest

GENERAL_ADMISSION = "general_admission"
KEEPALIVE_INTERVAL_SECONDS = 2

RejectionReason = Literal["seat_taken", "no_adjacent_seats", "hold_lost", "sold_out", "limit_exceeded", "aborted"]


class RejectedError(Exception):
    """Nothing was applied."""

    def __init__(self, reason: RejectionReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class UnknownSeatError(ValueError):
    """The request names a seat that the event does not have."""


@dataclass(frozen=True)
class Hold:
    hold_id: str
    hold_digest: str
    seats: list[str]


@dataclass(frozen=True)
class Order:
    order_id: str
    seats: list[str]
    general_admission_count: int


class SeatMapUpdate(TypedDict):
    """The changed seats, with `None` for a free one. It is public, so it has no customer name or hold id."""

    seats: dict[str, dict[str, Any] | None]
    general_admission_sold_count: NotRequired[int]
    event_id: NotRequired[str]


class BoxOffice:
    def __init__(self, database: slotdb.AsyncDatabase, event: Event) -> None:
        self.event = event
        self._database = database
        self._inventory = database.view("inventory", prefix=event.event_id)
        self._seat_keys = {format_seat(key): key for key in event.list_seat_keys()}
        self._customer_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def create_schema(self) -> None:
        for table in ("seats", "inventory", "customers", "orders"):
            await self._database.create_table(table)
        await self._database.create_index("orders", "by_customer", ["event", "customer"])
        transaction = self._database.transaction()
        for key in self._seat_keys.values():
            transaction.put("seats", key, {})
        await self._commit_transaction(transaction)

    async def hold_seats(self, request: SeatsRequest) -> Hold:
        """Holds all the seats or none."""
        value = self._create_hold_value(request)
        transaction = self._begin_transaction(request)
        for key in self._get_seat_keys(request):
            transaction.create("inventory", key, value, ttl=self.event.hold_ttl_seconds)
        await self._commit_within_limit(transaction, request, len(request.seats))
        return Hold(request.request_id, value["hold_digest"], request.seats)

    async def hold_best_seats(self, request: QuantityRequest) -> Hold:
        """Holds the first adjacent free seats, from the stage. Concurrent buyers get different ones."""
        value = self._create_hold_value(request)
        transaction = self._begin_transaction(request).allocate(
            "inventory",
            value,
            pool="seats",
            prefix=self.event.event_id,
            count=request.quantity,
            adjacent=True,
            ttl=self.event.hold_ttl_seconds,
        )
        verdict = await self._commit_within_limit(transaction, request, request.quantity)
        keys = verdict.allocated_keys
        if keys is None:
            # A restore or a purge has removed the results of a repeated request, so its rows name the seats.
            page = await self._database.scan("inventory", prefix=self.event.event_id)
            keys = [row.key for row in page.rows if row.value.get("hold_digest") == value["hold_digest"]]
            if not keys:
                raise RejectedError("hold_lost", "The hold is no longer active.")
        return Hold(request.request_id, value["hold_digest"], [format_seat(key) for key in keys])

    async def extend_hold(self, request: HeldSeatsRequest) -> None:
        transaction = self._begin_hold_transaction(request)
        for key in self._get_seat_keys(request):
            transaction.set_expiry("inventory", key, self.event.hold_ttl_seconds)
        await self._commit_transaction(transaction)

    async def release_hold(self, request: HeldSeatsRequest) -> None:
        transaction = self._begin_hold_transaction(request)
        for key in self._get_seat_keys(request):
            transaction.delete("inventory", key)
        await self._commit_transaction(transaction)

    async def check_out(self, request: HeldSeatsRequest) -> Order:
        transaction = self._begin_hold_transaction(request)
        for key in self._get_seat_keys(request):
            # A put without a TTL removes the expiry. A sold row has no hold_digest, so it cannot be released.
            transaction.put("inventory", key, {"state": "sold"})
        order = Order(request.request_id, request.seats, 0)
        self._add_order(transaction, request.customer, order)
        async with self._get_customer_lock(request.customer):
            await self._commit_transaction(transaction)
        return order

    async def buy_general_admission(self, request: QuantityRequest) -> Order:
        transaction = self._begin_transaction(request).increment(
            "inventory",
            (self.event.event_id, GENERAL_ADMISSION),
            "sold_count",
            request.quantity,
            ceiling=self.event.general_admission_capacity,
        )
        order = Order(request.request_id, [], request.quantity)
        self._add_order(transaction, request.customer, order)
        await self._commit_within_limit(transaction, request, request.quantity)
        return order

    async def list_orders(self, customer: str) -> list[Order]:
        page = await self._database.scan("orders", index="by_customer", prefix=(self.event.event_id, customer))
        return [Order(str(row.key[1]), row.value["seats"], row.value["general_admission_count"]) for row in page.rows]

    async def list_holds(self, customer: str) -> list[Hold]:
        """The customer's active holds."""
        holds: dict[str, Hold] = {}
        for row in (await self._inventory.read_rows()).rows:
            if row.value.get("customer") == customer and (hold_id := row.value.get("hold_id")):
                holds.setdefault(hold_id, Hold(hold_id, row.value["hold_digest"], [])).seats.append(
                    format_seat(row.key)
                )
        return list(holds.values())

    async def watch_seat_map(self) -> AsyncGenerator[SeatMapUpdate]:
        """Yields a snapshot, then each later transaction. Yields an empty update when idle, as a keepalive."""
        page = await self._inventory.read_rows()
        snapshot = create_seat_map_update(page.rows)
        snapshot.setdefault("general_admission_sold_count", 0)
        snapshot["event_id"] = self.event.event_id
        yield snapshot
        watch = self._database.watch("inventory", prefix=self.event.event_id, after=page.position)
        while True:
            change_set = await watch.read_change_set(KEEPALIVE_INTERVAL_SECONDS)
            if change_set is None:
                # A watch also times out when no node is reachable. A read raises an error in that case.
                await self._database.get("inventory", (self.event.event_id, GENERAL_ADMISSION))
            yield create_seat_map_update(change_set.changes if change_set else [])

    def _create_hold_value(self, request: WriteRequest) -> dict[str, str]:
        hold_id, hold_digest = request.request_id, compute_hold_digest(request.request_id)
        return {"state": "held", "hold_id": hold_id, "hold_digest": hold_digest, "customer": request.customer}

    def _begin_hold_transaction(self, request: HeldSeatsRequest) -> slotdb.AsyncTransactionBuilder:
        """The checks fail if a seat's hold has expired, even if another hold has replaced it."""
        transaction = self._begin_transaction(request)
        for key in self._get_seat_keys(request):
            transaction.check_field("inventory", key, "hold_digest", "==", compute_hold_digest(request.hold_id))
            transaction.check_field("inventory", key, "customer", "==", request.customer)
        return transaction

    def _begin_transaction(self, request: WriteRequest) -> slotdb.AsyncTransactionBuilder:
        return self._database.transaction(idempotency_key=self._get_idempotency_key(request))

    def _get_idempotency_key(self, request: WriteRequest) -> str:
        return f"{self.event.event_id}/{request.request_id}"

    def _get_customer_lock(self, customer: str) -> asyncio.Lock:
        """Serializes the writes of this process that raise the customer's count of held or bought tickets."""
        return self._customer_locks.setdefault(customer, asyncio.Lock())

    def _get_seat_keys(self, request: SeatsRequest) -> list[tuple[str, str, int]]:
        if unknown_seats := set(request.seats) - self._seat_keys.keys():
            raise UnknownSeatError(f"seats has unknown values: {', '.join(sorted(unknown_seats))}")
        return [self._seat_keys[seat] for seat in request.seats]

    def _add_order(self, transaction: slotdb.AsyncTransactionBuilder, customer: str, order: Order) -> None:
        event_id, limit = self.event.event_id, self.event.customer_ticket_limit
        ticket_count = len(order.seats) + order.general_admission_count
        value = {
            "event": event_id,
            "customer": customer,
            "seats": order.seats,
            "general_admission_count": order.general_admission_count,
        }
        transaction.increment("customers", (event_id, customer), "ticket_count", ticket_count, ceiling=limit)
        transaction.create("orders", (event_id, order.order_id), value)

    async def _commit_within_limit(
        self, transaction: slotdb.AsyncTransactionBuilder, request: WriteRequest, added_count: int
    ) -> slotdb.Verdict:
        """Rejects the request if `added_count` and the customer's bought and held tickets exceed the limit."""
        async with self._get_customer_lock(request.customer):
            counter = await self._database.get("customers", (self.event.event_id, request.customer))
            page = await self._database.scan("inventory", prefix=self.event.event_id)
            bought_count = counter.value["ticket_count"] if counter else 0
            held_count = sum(row.value.get("customer") == request.customer for row in page.rows)
            if bought_count + held_count + added_count > self.event.customer_ticket_limit:
                # The counts may include an earlier attempt of this request, and then the commit returns its verdict.
                # Otherwise resolving aborts the key, so that an attempt in flight cannot commit after the rejection.
                verdict = await self._database.resolve_key(self._get_idempotency_key(request))
                if verdict.outcome == "aborted":
                    raise self._create_limit_error(held_count)
            return await self._commit_transaction(transaction, request.customer)

    async def _commit_transaction(
        self, transaction: slotdb.AsyncTransactionBuilder, customer: str | None = None
    ) -> slotdb.Verdict:
        """With `customer`, a rejection distinguishes that customer's own hold from other taken seats."""
        verdict = await transaction.commit()
        if verdict.committed:
            return verdict
        if verdict.outcome == "aborted":
            raise RejectedError("aborted", "The request was cancelled before it was applied.")
        match verdict.failed_check:
            case slotdb.FailedCheck(table="customers"):
                raise self._create_limit_error()
            case slotdb.FailedCheck(table="inventory", reason="above_ceiling"):
                raise RejectedError("sold_out", "Too few general admission tickets remain.")
            case slotdb.FailedCheck(table="seats", reason="exhausted"):
                raise RejectedError("no_adjacent_seats", "Too few adjacent seats remain.")
            case slotdb.FailedCheck(table="inventory", reason="row_exists", key=key, row=row):
                if customer and row and row.value.get("customer") == customer:
                    raise RejectedError("seat_taken", f"You already hold seat {format_seat(key)}.")
                raise RejectedError("seat_taken", f"Seat {format_seat(key)} is taken.")
            case slotdb.FailedCheck(table="inventory", key=key):
                raise RejectedError("hold_lost", f"The hold on seat {format_seat(key)} is no longer active.")
        raise RuntimeError(f"unexpected verdict: {verdict}")

    def _create_limit_error(self, held_count: int = 0) -> RejectedError:
        limit = self.event.customer_ticket_limit
        suffix = f", including the {held_count} that you hold" if held_count else ""
        return RejectedError("limit_exceeded", f"The limit is {limit} tickets per customer{suffix}.")


def format_seat(key: tuple[object, ...]) -> str:
    """The key without its event, such as A11."""
    return "".join(map(str, key[1:]))


def compute_hold_digest(hold_id: str) -> str:
    """The hold id authorizes changes to a hold, so the seat map publishes only this digest."""
    return hashlib.sha256(hold_id.encode()).hexdigest()


def create_seat_map_update(rows: Iterable[slotdb.Row | slotdb.Change]) -> SeatMapUpdate:
    update: SeatMapUpdate = {"seats": {}}
    for row in rows:
        name = format_seat(row.key)
        value: dict[str, Any] | None = row.value
        if name == GENERAL_ADMISSION:
            update["general_admission_sold_count"] = value["sold_count"] if value else 0
        elif value is None:
            update["seats"][name] = None
        else:
            # The time is relative, since the browser's clock may be wrong.
            expires_in_ms = row.expires_at_ms and row.expires_at_ms - time.time_ns() // 1_000_000
            public_value = {"state": value["state"], "hold_digest": value.get("hold_digest")}
            update["seats"][name] = {**public_value, "expires_in_ms": expires_in_ms}
    return update
