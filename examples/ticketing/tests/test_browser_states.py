"""The page shows only what it knows, whatever other tabs, outages and restarts have changed."""

import asyncio
import sys
import uuid
from contextlib import AbstractContextManager
from dataclasses import replace

from conftest import run_server
from pages import OpenPage, Stream, expect_message, expect_seat_state, get_button, hold_seats, save_screenshot
from playwright.async_api import Page, Route, expect

import slotdb
from ticketing.box_office import BoxOffice
from ticketing.model import HeldSeatsRequest, SeatsRequest


async def enter_name(page: Page, customer: str) -> None:
    await page.get_by_label("Your name").fill(customer)
    await page.get_by_label("Your name").blur()


async def test_map_is_unknown_and_controls_are_locked_without_a_snapshot(open_page: OpenPage) -> None:
    page, stream = await open_page("buyer"), Stream()
    await stream.intercept(page)
    await hold_seats(page, "A1")
    await get_button(page, "Check out").click()
    await expect_seat_state(page, "A1", "sold")
    await hold_seats(page, "B1")
    stream.is_cut = True
    await page.reload()
    await expect(page.locator("#seat-map [data-state=unknown]")).to_have_count(72)
    await expect(page.locator("#controls :enabled")).to_have_count(0)
    await expect(page.locator("#remaining")).to_be_empty()
    stream.is_cut = False
    await expect_seat_state(page, "B1", "own")
    await expect_seat_state(page, "A1", "sold")
    stream.is_cut = True
    await expect_seat_state(page, "C1", "unknown")


async def test_late_response_does_not_report_an_ended_hold(
    open_page: OpenPage, database: slotdb.AsyncDatabase, box_office: BoxOffice
) -> None:
    page, other_page = await open_page("buyer"), await open_page("other")
    hold_ids: asyncio.Queue[str] = asyncio.Queue()

    async def drop_response(route: Route) -> None:
        hold_ids.put_nowait((await (await route.fetch()).json())["hold_id"])
        await route.abort()

    await page.route("**/api/hold", drop_response)
    for name in ("D6", "Hold seats"):
        await get_button(page, name).click()
    request = HeldSeatsRequest(request_id="shorten", customer="buyer", seats=["D6"], hold_id=await hold_ids.get())
    await BoxOffice(database, replace(box_office.event, hold_ttl_seconds=0.1)).extend_hold(request)
    await expect_seat_state(other_page, "D6", "free")
    await other_page.reload()
    await enter_name(other_page, "other")
    await hold_seats(other_page, "D6")
    await get_button(other_page, "Check out").click()
    await expect_seat_state(page, "D6", "sold")
    await page.unroute_all(behavior="ignoreErrors")
    await expect_message(page, "The hold has ended.")


async def test_hold_returns_in_a_new_tab_with_the_same_name(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await hold_seats(page, "A1")
    await page.close()
    page = await open_page("")
    await expect_seat_state(page, "A1", "held")
    await enter_name(page, "Buyer")
    await expect_seat_state(page, "A1", "own")
    await get_button(page, "Check out").click()
    await expect(page.get_by_role("listitem")).to_have_text(["A1"])


async def test_checkout_in_a_duplicated_tab_is_listed_in_both(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await hold_seats(page, "A1")
    await expect_message(page, "Held A1.")
    # A window that the page opens gets a copy of its session storage, as a duplicated tab does.
    async with page.expect_popup() as popup_info:
        await page.evaluate("void window.open(location.href)")
    duplicate = await popup_info.value
    await get_button(duplicate, "Check out").click()
    for tab in (duplicate, page):
        await expect(tab.get_by_role("listitem")).to_have_text(["A1"])
        await expect_message(tab, "Bought A1.")


async def test_name_change_during_an_outage_removes_the_earlier_orders(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await get_button(page, "Buy").click()
    await expect(page.get_by_role("listitem")).to_have_count(1)
    await page.route("**/api/**", lambda route: route.abort())
    await enter_name(page, "other")
    await expect(page.get_by_role("listitem")).to_have_count(0)
    await expect(page.locator("#orders-heading")).to_have_text("Orders of other (loading)")
    await page.unroute_all(behavior="ignoreErrors")
    await expect(page.locator("#orders-heading")).to_have_text("Orders of other")
    await expect(page.get_by_role("listitem")).to_have_count(0)


async def test_restart_with_another_event_shows_that_event_and_buys_nothing(open_page: OpenPage, nodes: str) -> None:
    def serve_new_event(port: str) -> AbstractContextManager[str]:
        arguments = ["--nodes", nodes, "--port", port, "--event-id", f"é {uuid.uuid4()}"]
        return run_server(sys.executable, "-m", "ticketing", *arguments)

    page, idle_page = await open_page(""), await open_page("")
    with serve_new_event("0") as url:
        for tab in (page, idle_page):
            await tab.goto(url)
            await enter_name(tab, "buyer")
        await get_button(page, "Buy").click()
        await expect_message(page, "Bought 1 general admission.")
        await expect(idle_page.locator("#remaining")).to_have_text("99 remaining")
    await get_button(page, "Buy").click()
    with serve_new_event(url.rpartition(":")[2]):
        for tab in (idle_page, page):
            await expect(tab.locator("#remaining")).to_have_text("100 remaining")
            await expect(tab.locator("#orders-heading")).to_have_text("Orders of buyer")
            await expect(tab.get_by_role("listitem")).to_have_count(0)
        await expect(page.get_by_role("status")).to_contain_text("another event")


async def test_selected_seat_held_in_another_window_is_reported_as_own(open_page: OpenPage) -> None:
    page, other_window = await open_page("buyer"), await open_page("Buyer")
    await get_button(page, "B2").click()
    await hold_seats(other_window, "B2")
    await expect_message(page, "You already hold B2.")
    await expect_seat_state(page, "B2", "own")
    await save_screenshot(page, "own-hold")


async def test_selected_seats_taken_during_a_disconnection_are_attributed(
    open_page: OpenPage, box_office: BoxOffice
) -> None:
    page, stream = await open_page("buyer"), Stream()
    await stream.intercept(page)
    for seat in ("B1", "B2"):
        await get_button(page, seat).click()
    stream.is_cut = True
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="buyer", seats=["B1"]))
    await box_office.check_out(HeldSeatsRequest(request_id="2", customer="buyer", seats=["B1"], hold_id="1"))
    await box_office.hold_seats(SeatsRequest(request_id="3", customer="other", seats=["B2"]))
    await expect(page.locator("#connection")).to_have_text("Reconnecting")
    stream.is_cut = False
    await expect_message(page, "You already bought B1. Someone else took B2. Choose your seats again.")


async def test_every_hold_of_the_customer_is_shown_as_own(open_page: OpenPage, box_office: BoxOffice) -> None:
    page = await open_page("buyer")
    await hold_seats(page, "A1")
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="buyer", seats=["B1"]))
    for seat in ("B1", "A1"):
        await expect_seat_state(page, seat, "own")


async def test_lost_seat_is_not_attributed_without_a_name(open_page: OpenPage, box_office: BoxOffice) -> None:
    page = await open_page("")
    await get_button(page, "B2").click()
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="buyer", seats=["B2"]))
    await expect_message(page, "No longer available: B2.")
