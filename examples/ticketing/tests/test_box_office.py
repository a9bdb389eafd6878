"""The box office's transactions, against a real cluster."""

import asyncio
import uuid
from collections.abc import Awaitable
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import run_cluster

import slotdb
from ticketing.box_office import BoxOffice, Order, RejectedError
from ticketing.model import Event, HeldSeatsRequest, QuantityRequest, SeatsRequest

SHORT_TTL_SECONDS = 0.5
TIMEOUT_SECONDS = 60


def create_request_id() -> str:
    return str(uuid.uuid4())


def create_hold(customer: str, *seats: str) -> SeatsRequest:
    return SeatsRequest(request_id=create_request_id(), customer=customer, seats=list(seats))


def create_hold_request(hold: SeatsRequest) -> HeldSeatsRequest:
    return HeldSeatsRequest(
        request_id=create_request_id(), customer=hold.customer, seats=hold.seats, hold_id=hold.request_id
    )


def create_purchase(customer: str, quantity: int) -> QuantityRequest:
    return QuantityRequest(request_id=create_request_id(), customer=customer, quantity=quantity)


async def get_outcome(operation: Awaitable[object]) -> str:
    try:
        await operation
    except RejectedError as error:
        return error.reason
    return "committed"


async def get_seat_states(box_office: BoxOffice) -> dict[str, str | None]:
    snapshot = await anext(box_office.watch_seat_map())
    return {name: seat["state"] for name, seat in snapshot["seats"].items() if seat}


@pytest.fixture
def short_ttl_box_office(database: slotdb.AsyncDatabase, box_office: BoxOffice) -> BoxOffice:
    return BoxOffice(database, replace(box_office.event, hold_ttl_seconds=SHORT_TTL_SECONDS))


async def test_one_of_many_overlapping_holds_commits(box_office: BoxOffice) -> None:
    holds = [create_hold(f"buyer-{number}", f"B{number}", "A1") for number in range(1, 13)]
    outcomes = await asyncio.gather(*(get_outcome(box_office.hold_seats(hold)) for hold in holds))
    assert sorted(outcomes) == ["committed"] + ["seat_taken"] * 11
    assert await get_seat_states(box_office) == dict.fromkeys(holds[outcomes.index("committed")].seats, "held")


async def test_concurrent_buyers_get_different_adjacent_seats(box_office: BoxOffice) -> None:
    await box_office.hold_seats(create_hold("other", "A3"))
    requests = [create_purchase(f"buyer-{number}", 4) for number in range(17)]
    holds = await asyncio.gather(*map(box_office.hold_best_seats, requests))
    expected = [["A4", "A5", "A6", "A7"], ["A8", "A9", "A10", "A11"]]
    expected += [[f"{row}{first + offset}" for offset in range(4)] for row in "BCDEF" for first in (1, 5, 9)]
    assert sorted(hold.seats for hold in holds) == expected
    assert await box_office.hold_best_seats(requests[0]) == holds[0]
    assert await get_outcome(box_office.hold_best_seats(create_purchase("late", 3))) == "no_adjacent_seats"


async def test_expired_hold_cannot_change_the_next_hold(box_office: BoxOffice, short_ttl_box_office: BoxOffice) -> None:
    expired_hold, next_hold = create_hold("buyer", "A1"), create_hold("buyer", "A1")
    updates = box_office.watch_seat_map()
    await anext(updates)
    await short_ttl_box_office.hold_seats(expired_hold)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        await anext(update async for update in updates if update["seats"] == {"A1": None})
    assert await get_outcome(box_office.check_out(create_hold_request(expired_hold))) == "hold_lost"

    await box_office.hold_seats(next_hold)
    for operation in (box_office.check_out, box_office.extend_hold, box_office.release_hold):
        assert await get_outcome(operation(create_hold_request(expired_hold))) == "hold_lost"
    order = await box_office.check_out(create_hold_request(next_hold))
    assert await box_office.list_orders("buyer") == [order]


async def test_checkout_racing_expiry_and_another_hold_has_one_winner(
    box_office: BoxOffice, short_ttl_box_office: BoxOffice
) -> None:
    async def race_for_seat(seat: str, delay_seconds: float) -> None:
        hold = create_hold(f"buyer-{seat}", seat)
        await short_ttl_box_office.hold_seats(hold)
        await asyncio.sleep(delay_seconds)
        competing_outcome, checkout_outcome = await asyncio.gather(
            get_outcome(box_office.hold_seats(create_hold(f"competitor-{seat}", seat))),
            get_outcome(box_office.check_out(create_hold_request(hold))),
        )
        await asyncio.sleep(2 * SHORT_TTL_SECONDS)
        state = (await get_seat_states(box_office)).get(seat)
        order_count = len(await box_office.list_orders(hold.customer))
        assert (checkout_outcome, competing_outcome, state, order_count) in [
            ("committed", "seat_taken", "sold", 1),
            ("hold_lost", "committed", "held", 0),
            ("hold_lost", "seat_taken", None, 0),  # The hold expired between the two transactions.
        ]

    seats = [seat for row in box_office.event.list_seat_rows() for seat in row]
    delay_step_seconds = 1.5 * SHORT_TTL_SECONDS / len(seats)
    await asyncio.gather(*(race_for_seat(seat, index * delay_step_seconds) for index, seat in enumerate(seats)))


async def test_extend_postpones_expiry_and_checkout_removes_it(
    database: slotdb.AsyncDatabase, box_office: BoxOffice
) -> None:
    async def get_expiry_ms() -> int | None:
        row = await database.get("inventory", (box_office.event.event_id, "A", 1))
        assert row is not None
        return row.expires_at_ms

    hold = create_hold("buyer", "A1")
    await box_office.hold_seats(hold)
    first_expiry_ms = await get_expiry_ms()
    await asyncio.sleep(0.05)
    await box_office.extend_hold(create_hold_request(hold))
    second_expiry_ms = await get_expiry_ms()
    assert first_expiry_ms and second_expiry_ms and second_expiry_ms > first_expiry_ms

    await box_office.check_out(create_hold_request(hold))
    for operation in (box_office.check_out, box_office.extend_hold, box_office.release_hold):
        assert await get_outcome(operation(create_hold_request(hold))) == "hold_lost"
    assert await get_expiry_ms() is None


async def test_only_the_holder_releases_a_hold(box_office: BoxOffice) -> None:
    hold = create_hold("buyer", "A1", "A2")
    await box_office.hold_seats(hold)
    other_request = create_hold_request(hold).model_copy(update={"customer": "other"})
    assert await get_outcome(box_office.release_hold(other_request)) == "hold_lost"
    await box_office.release_hold(create_hold_request(hold))
    assert await get_seat_states(box_office) == {}


async def test_retries_through_another_client_apply_once(nodes: str, box_office: BoxOffice) -> None:
    hold, purchase = create_hold("buyer", "A1", "A2"), create_purchase("buyer", 3)
    checkout = create_hold_request(hold)

    async def buy_tickets(instance: BoxOffice) -> list[Order]:
        await instance.hold_seats(hold)
        return [await instance.check_out(checkout), await instance.buy_general_admission(purchase)]

    async with slotdb.AsyncDatabase(nodes, timeout=TIMEOUT_SECONDS) as other_database:
        other_box_office = BoxOffice(other_database, box_office.event)
        orders, concurrent_orders = await asyncio.gather(buy_tickets(box_office), buy_tickets(other_box_office))
        assert orders == concurrent_orders == await buy_tickets(other_box_office)

    assert await box_office.list_orders("buyer") == sorted(orders, key=lambda order: order.order_id)
    assert (await anext(box_office.watch_seat_map()))["general_admission_sold_count"] == 3
    assert await get_outcome(box_office.buy_general_admission(create_purchase("buyer", 1))) == "committed"


async def test_request_id_keeps_its_rejection_and_its_payload(box_office: BoxOffice) -> None:
    hold, rejected_hold = create_hold("buyer", "A1"), create_hold("other", "A1")
    await box_office.hold_seats(hold)
    assert await get_outcome(box_office.hold_seats(rejected_hold)) == "seat_taken"
    await box_office.release_hold(create_hold_request(hold))
    assert await get_outcome(box_office.hold_seats(rejected_hold)) == "seat_taken"
    with pytest.raises(slotdb.InvalidInputError, match="idempotency key"):
        await box_office.hold_seats(hold.model_copy(update={"seats": ["A2"]}))
    assert await get_seat_states(box_office) == {}


async def test_general_admission_sells_exactly_its_capacity(box_office: BoxOffice) -> None:
    purchases = [create_purchase(f"buyer-{number}", 2) for number in range(70)]
    outcomes = await asyncio.gather(*(get_outcome(box_office.buy_general_admission(item)) for item in purchases))
    assert sorted(outcomes) == ["committed"] * 50 + ["sold_out"] * 20
    orders = await asyncio.gather(*(box_office.list_orders(purchase.customer) for purchase in purchases))
    assert list(map(len, orders)) == [int(outcome == "committed") for outcome in outcomes]


async def test_customer_limit_counts_seats_and_general_admission(
    database: slotdb.AsyncDatabase, box_office: BoxOffice
) -> None:
    # Separate instances share no lock, so only the transaction's ceiling can enforce the limit.
    purchases = [
        BoxOffice(database, box_office.event).buy_general_admission(create_purchase("buyer", 2)) for _ in range(10)
    ]
    outcomes = await asyncio.gather(*map(get_outcome, purchases))
    assert sorted(outcomes) == ["committed"] * 3 + ["limit_exceeded"] * 7

    hold = create_hold("buyer", "A1")
    await BoxOffice(database, replace(box_office.event, customer_ticket_limit=7)).hold_seats(hold)
    assert await get_outcome(box_office.check_out(create_hold_request(hold))) == "limit_exceeded"
    oversized_hold = create_hold("other", *(f"B{number}" for number in range(1, 8)))
    assert await get_outcome(box_office.hold_seats(oversized_hold)) == "limit_exceeded"
    assert await get_seat_states(box_office) == {"A1": "held"}
    assert (await anext(box_office.watch_seat_map()))["general_admission_sold_count"] == 6


async def test_hold_counts_earlier_purchases(box_office: BoxOffice) -> None:
    await box_office.buy_general_admission(create_purchase("buyer", 2))
    seats = ["A1", "A2", "A3", "A4", "A5"]
    assert await get_outcome(box_office.hold_seats(create_hold("buyer", *seats))) == "limit_exceeded"
    assert await get_outcome(box_office.hold_best_seats(create_purchase("buyer", 5))) == "limit_exceeded"
    assert await get_seat_states(box_office) == {}
    hold = create_hold("buyer", *seats[:4])
    await box_office.hold_seats(hold)
    assert await get_outcome(box_office.check_out(create_hold_request(hold))) == "committed"


async def test_purchase_counts_held_seats_until_their_release(box_office: BoxOffice) -> None:
    hold = create_hold("buyer", "A1", "A2", "A3", "A4", "A5")
    await box_office.hold_seats(hold)
    with pytest.raises(RejectedError, match="including the 5 that you hold"):
        await box_office.buy_general_admission(create_purchase("buyer", 2))
    await box_office.release_hold(create_hold_request(hold))
    assert await get_outcome(box_office.buy_general_admission(create_purchase("buyer", 2))) == "committed"


async def test_concurrent_holds_of_one_customer_can_all_be_bought(box_office: BoxOffice) -> None:
    holds = [create_hold("buyer", f"A{number}", f"B{number}") for number in range(1, 11)]
    outcomes = await asyncio.gather(*(get_outcome(box_office.hold_seats(hold)) for hold in holds))
    assert sorted(outcomes) == ["committed"] * 3 + ["limit_exceeded"] * 7
    for hold, outcome in zip(holds, outcomes, strict=True):
        if outcome == "committed":
            await box_office.check_out(create_hold_request(hold))


async def test_retries_at_the_limit_keep_their_outcomes(box_office: BoxOffice) -> None:
    request, rejected_purchase = create_purchase("buyer", 6), create_purchase("buyer", 1)
    hold = await box_office.hold_best_seats(request)
    assert await box_office.hold_best_seats(request) == hold
    assert await get_outcome(box_office.buy_general_admission(rejected_purchase)) == "limit_exceeded"
    await box_office.release_hold(
        HeldSeatsRequest(request_id=create_request_id(), customer="buyer", seats=hold.seats, hold_id=hold.hold_id)
    )
    assert await get_outcome(box_office.buy_general_admission(rejected_purchase)) == "aborted"
    assert await box_office.list_orders("buyer") == []


async def test_rejection_names_the_customers_own_hold(box_office: BoxOffice) -> None:
    await box_office.hold_seats(create_hold("buyer", "A1"))
    with pytest.raises(RejectedError, match="You already hold seat A1"):
        await box_office.hold_seats(create_hold("buyer", "A1"))
    with pytest.raises(RejectedError, match="Seat A1 is taken"):
        await box_office.hold_seats(create_hold("other", "A1"))


async def test_seat_map_fails_when_the_cluster_stops(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as nodes:
        database = slotdb.AsyncDatabase(nodes)
        await BoxOffice(database.with_options(timeout=TIMEOUT_SECONDS), Event()).create_schema()
        updates = BoxOffice(database, Event()).watch_seat_map()
        await anext(updates)
    async with database:
        with pytest.raises(slotdb.RefusedError):
            await anext(updates)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each server process counts holds under its own lock")
async def test_known_issue_simultaneous_holds_on_two_servers_exceed_the_limit(
    database: slotdb.AsyncDatabase, box_office: BoxOffice, monkeypatch: pytest.MonkeyPatch
) -> None:
    servers = [box_office, BoxOffice(database, box_office.event)]
    barrier, commit = asyncio.Barrier(len(servers)), slotdb.AsyncTransactionBuilder.commit

    async def commit_together(builder: slotdb.AsyncTransactionBuilder) -> slotdb.Verdict:
        await barrier.wait()
        return await commit(builder)

    monkeypatch.setattr(slotdb.AsyncTransactionBuilder, "commit", commit_together)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        holds = [server.hold_best_seats(create_purchase("buyer", 4)) for server in servers]
        outcomes = await asyncio.gather(*map(get_outcome, holds))
    assert sorted(outcomes) == ["committed", "limit_exceeded"]
