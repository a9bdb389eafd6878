"""The HTTP interface: JSON requests, the seat map over a WebSocket, and the page. It has no authentication."""

import asyncio
from contextlib import aclosing, suppress
from dataclasses import asdict
from pathlib import Path
from urllib.parse import unquote

from aiohttp import web
from aiohttp.typedefs import Handler
from pydantic import ValidationError

import slotdb

from .box_office import BoxOffice, RejectedError, UnknownSeatError
from .model import CustomerRequest, HeldSeatsRequest, QuantityRequest, SeatsRequest, describe_validation_error

STATIC_DIRECTORY = Path(__file__).parent / "static"
MAX_BODY_BYTES = 16 * 1024
MAX_STREAM_COUNT = 256

BOX_OFFICE = web.AppKey("box_office", BoxOffice)
STREAM_SEMAPHORE = web.AppKey("stream_semaphore", asyncio.Semaphore)

routes = web.RouteTableDef()


def create_application(box_office: BoxOffice, max_stream_count: int = MAX_STREAM_COUNT) -> web.Application:
    middlewares = [reject_cross_site_requests, reject_other_events, map_errors]
    application = web.Application(middlewares=middlewares, client_max_size=MAX_BODY_BYTES)
    application[BOX_OFFICE] = box_office
    application[STREAM_SEMAPHORE] = asyncio.Semaphore(max_stream_count)
    application.add_routes([*routes, web.static("/static", STATIC_DIRECTORY)])
    return application


@routes.get("/")
async def get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(STATIC_DIRECTORY / "index.html", headers={"Content-Security-Policy": "default-src 'self'"})


@routes.get("/api/event")
async def get_event(request: web.Request) -> web.Response:
    event = request.app[BOX_OFFICE].event
    return web.json_response({**asdict(event), "seat_rows": event.list_seat_rows()})


@routes.post("/api/hold")
async def hold_seats(request: web.Request) -> web.Response:
    body = SeatsRequest.model_validate_json(await request.read())
    return web.json_response(asdict(await request.app[BOX_OFFICE].hold_seats(body)))


@routes.post("/api/hold-best")
async def hold_best_seats(request: web.Request) -> web.Response:
    body = QuantityRequest.model_validate_json(await request.read())
    return web.json_response(asdict(await request.app[BOX_OFFICE].hold_best_seats(body)))


@routes.post("/api/extend")
async def extend_hold(request: web.Request) -> web.Response:
    await request.app[BOX_OFFICE].extend_hold(HeldSeatsRequest.model_validate_json(await request.read()))
    return web.json_response({})


@routes.post("/api/release")
async def release_hold(request: web.Request) -> web.Response:
    await request.app[BOX_OFFICE].release_hold(HeldSeatsRequest.model_validate_json(await request.read()))
    return web.json_response({})


@routes.post("/api/checkout")
async def check_out(request: web.Request) -> web.Response:
    body = HeldSeatsRequest.model_validate_json(await request.read())
    return web.json_response(asdict(await request.app[BOX_OFFICE].check_out(body)))


@routes.post("/api/general-admission")
async def buy_general_admission(request: web.Request) -> web.Response:
    body = QuantityRequest.model_validate_json(await request.read())
    return web.json_response(asdict(await request.app[BOX_OFFICE].buy_general_admission(body)))


@routes.get("/api/orders")
async def list_orders(request: web.Request) -> web.Response:
    query = CustomerRequest.model_validate(dict(request.query))
    return web.json_response([asdict(order) for order in await request.app[BOX_OFFICE].list_orders(query.customer)])


@routes.get("/api/holds")
async def list_holds(request: web.Request) -> web.Response:
    query = CustomerRequest.model_validate(dict(request.query))
    return web.json_response([asdict(hold) for hold in await request.app[BOX_OFFICE].list_holds(query.customer)])


@routes.get("/api/seat-map", allow_head=False)
async def stream_seat_map(request: web.Request) -> web.StreamResponse:
    """A database error ends the stream. The browser then reconnects and receives a new snapshot."""
    semaphore = request.app[STREAM_SEMAPHORE]
    if semaphore.locked():
        return create_error_response(503, "unavailable", "The server is at its limit of seat map streams.")
    socket = web.WebSocketResponse(max_msg_size=MAX_BODY_BYTES)
    async with semaphore, aclosing(request.app[BOX_OFFICE].watch_seat_map()) as updates:
        with suppress(ConnectionError):
            await socket.prepare(request)
            try:
                async for update in updates:
                    await socket.send_json(update)
            except slotdb.Error as error:
                request.app.logger.warning("seat map stream failed: %s", error)
    return socket


@web.middleware
async def reject_cross_site_requests(request: web.Request, handler: Handler) -> web.StreamResponse:
    """The Host check prevents DNS rebinding, and the Origin check covers WebSockets, which CORS does not."""
    if request.host.partition(":")[0] not in ("127.0.0.1", "localhost"):
        return create_error_response(403, "invalid_input", "Host must be 127.0.0.1 or localhost.")
    if request.headers.get("Origin") not in (None, f"http://{request.host}"):
        return create_error_response(403, "invalid_input", "Origin must be this server.")
    if request.method == "POST" and request.content_type != "application/json":
        return create_error_response(415, "invalid_input", "Content-Type must be application/json.")
    return await handler(request)


@web.middleware
async def reject_other_events(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A page names its event in the percent-encoded Event-Id header, since its retries can outlast a restart."""
    event_id = request.headers.get("Event-Id")
    if event_id is not None and unquote(event_id) != request.app[BOX_OFFICE].event.event_id:
        message = f"The box office now serves another event. The result for {unquote(event_id)} is unknown."
        return create_error_response(409, "event_changed", message)
    return await handler(request)


@web.middleware
async def map_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except RejectedError as error:
        return create_error_response(409, error.reason, str(error))
    except ValidationError as error:
        message = describe_validation_error(error, request.app[BOX_OFFICE].event)
        return create_error_response(400, "invalid_input", message)
    except (UnknownSeatError, slotdb.InvalidInputError) as error:
        return create_error_response(400, "invalid_input", str(error))
    except (slotdb.RefusedError, slotdb.OutcomeUnknownError) as error:
        return create_error_response(503, "unavailable", f"Retry with the same request_id: {error}")


def create_error_response(status: int, reason: str, message: str) -> web.Response:
    return web.json_response({"reason": reason, "message": message}, status=status)
