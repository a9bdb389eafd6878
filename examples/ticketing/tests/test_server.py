"""The HTTP interface's input validation, limits and error responses."""

from collections.abc import AsyncIterator

import pytest
from aiohttp import ClientWSTimeout, WSServerHandshakeError, web
from aiohttp.test_utils import TestClient, TestServer

import slotdb
from ticketing.box_office import BoxOffice
from ticketing.server import MAX_BODY_BYTES, create_application

Client = TestClient[web.Request, web.Application]
HOLD = {"request_id": "secret-id", "customer": "buyer", "seats": ["A1"]}
SEATS_MESSAGE = "Choose 1 to 6 different seats of the seat map."
NAME_MESSAGE = "Enter a name of 1 to 80 characters that is not blank."


@pytest.fixture
async def client(box_office: BoxOffice) -> AsyncIterator[Client]:
    async with TestClient(TestServer(create_application(box_office, max_stream_count=1))) as client:
        yield client


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"seats": []}, SEATS_MESSAGE),
        ({"seats": ["A1", "A1"]}, SEATS_MESSAGE),
        ({"seats": ["A1", 2]}, SEATS_MESSAGE),
        ({"seats": ["A1", "Z9"]}, "seats has unknown values: Z9"),
        ({"customer": ""}, NAME_MESSAGE),
        ({"customer": " \u200b"}, NAME_MESSAGE),
        ({"customer": "x" * 81}, NAME_MESSAGE),
        ({"customer": "\ufdfa" * 80}, NAME_MESSAGE),  # Normalization expands each character to 18.
        ({"customer": "\ud800"}, "The request must be a JSON object with valid Unicode text."),
        ({"request_id": None}, "request_id must have 1 to 64 ASCII letters, digits or hyphens."),
        ({"quantity": 1}, "The request has the unknown field quantity."),
    ],
)
async def test_invalid_hold_is_refused(client: Client, fields: dict[str, object], expected_message: str) -> None:
    response = await client.post("/api/hold", json={**HOLD, **fields})
    assert response.status == 400
    assert (await response.json())["message"] == expected_message
    assert (await client.post("/api/hold", json=HOLD)).status == 200


@pytest.mark.parametrize("quantity", [0, -1, 1.5, None, True, 2**63])
async def test_invalid_quantity_is_refused(client: Client, quantity: float | None) -> None:
    body = {"request_id": "1", "customer": "buyer", "quantity": quantity}
    response = await client.post("/api/general-admission", json=body)
    assert response.status == 400
    assert (await response.json())["message"] == "The quantity must be a whole number from 1 to 6."


async def test_cross_site_and_oversized_requests_are_refused(client: Client) -> None:
    assert (await client.post("/api/hold", json=HOLD, headers={"Host": "other.invalid"})).status == 403
    assert (await client.post("/api/hold", json=HOLD, headers={"Content-Type": "text/plain"})).status == 415
    assert (await client.post("/api/hold", json={**HOLD, "customer": "x" * MAX_BODY_BYTES})).status == 413


async def test_streams_are_limited_and_omit_private_fields(client: Client) -> None:
    hold = await (await client.post("/api/hold", json=HOLD)).json()
    with pytest.raises(WSServerHandshakeError, match="403"):
        await client.ws_connect("/api/seat-map", origin="http://other.invalid")
    async with client.ws_connect("/api/seat-map", timeout=ClientWSTimeout(ws_close=0.1)) as socket:
        snapshot = await socket.receive_str()
        assert (await client.get("/api/seat-map")).status == 503
    assert hold["hold_digest"] in snapshot
    assert "secret-id" not in snapshot
    assert "buyer" not in snapshot


async def test_database_refusal_is_retryable(client: Client, database: slotdb.AsyncDatabase) -> None:
    await database.close()
    response = await client.post("/api/hold", json=HOLD)
    assert (response.status, (await response.json())["reason"]) == (503, "unavailable")


async def test_aborted_request_is_final(client: Client, box_office: BoxOffice, database: slotdb.AsyncDatabase) -> None:
    await database.resolve_key(f"{box_office.event.event_id}/{HOLD['request_id']}")
    response = await client.post("/api/hold", json=HOLD)
    assert response.status == 409
    assert (await response.json())["reason"] == "aborted"
