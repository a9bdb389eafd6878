"""The page while requests, responses or the seat map's stream are lost."""

import asyncio
import re

import pytest
from pages import OpenPage, Stream, expect_message, expect_seat_state, get_button, hold_seats
from playwright.async_api import Route, expect

from ticketing.box_office import BoxOffice
from ticketing.model import SeatsRequest


async def test_reconnection_replaces_a_stale_seat_map(open_page: OpenPage, box_office: BoxOffice) -> None:
    page, other_page, stream = await open_page("buyer"), await open_page("other"), Stream()
    await stream.intercept(page)
    await hold_seats(other_page, "A1")
    await expect_seat_state(page, "A1", "held")
    stream.is_cut = True
    await get_button(other_page, "Release").click()
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="other", seats=["A2"]))
    await expect(page.locator("#connection")).to_have_text("Reconnecting")
    stream.is_cut = False
    await expect_seat_state(page, "A2", "held")
    await expect_seat_state(page, "A1", "free")


async def test_hold_counts_down_and_ends_during_a_disconnection(open_page: OpenPage) -> None:
    page, stream = await open_page("buyer"), Stream()
    await page.clock.install()
    await stream.intercept(page)
    await hold_seats(page, "A1")
    await expect(page.get_by_role("timer")).to_have_text(re.compile(r"Your hold ends in 1:\d\d"))
    stream.is_cut = True
    await page.clock.fast_forward("02:01")
    await expect_message(page, "The hold has ended.")
    await expect(page.get_by_role("timer")).to_be_empty()
    await expect(get_button(page, "Check out")).to_be_disabled()


@pytest.mark.parametrize("button_name", ["Hold seats", "Best available"])
async def test_hold_is_recovered_after_a_lost_response_and_a_reload(open_page: OpenPage, button_name: str) -> None:
    page, is_applied = await open_page("buyer"), asyncio.Event()

    async def drop_response(route: Route) -> None:
        await route.fetch()
        is_applied.set()
        await route.abort()

    await page.route("**/api/hold*", drop_response)
    for name in ("A1", "A2", button_name):
        await get_button(page, name).click()
    await is_applied.wait()
    await page.reload()
    await page.unroute_all(behavior="ignoreErrors")
    await expect_seat_state(page, "A1", "own")
    await get_button(page, "Check out").click()
    await expect(page.get_by_role("listitem")).to_have_text(["A1, A2"])


async def test_outage_is_reported_and_then_the_write_and_orders_complete(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await page.clock.install()
    await page.route("**/api/orders*", lambda route: route.abort())
    await page.route("**/api/general-admission", lambda route: None)
    await get_button(page, "Buy").click()
    await expect(page.get_by_role("status")).to_contain_text("not answering")
    await page.unroute("**/api/general-admission")
    await expect_message(page, "Bought 1 general admission.")
    for _ in range(10):
        async with page.expect_event("requestfailed"):
            await page.clock.run_for(1000)
    await page.unroute("**/api/orders*")
    await expect(page.get_by_role("listitem")).to_have_text(["1 general admission"])
