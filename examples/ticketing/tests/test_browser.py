"""Buying tickets on the page."""

import asyncio
from dataclasses import replace

from pages import OpenPage, expect_message, expect_seat_state, get_button, hold_seats, save_screenshot
from playwright.async_api import Route, expect

import slotdb
from ticketing.box_office import BoxOffice
from ticketing.model import HeldSeatsRequest, SeatsRequest


async def test_two_buyers_race_for_one_seat(open_page: OpenPage, box_office: BoxOffice) -> None:
    customers = ["buyer-1", "buyer-2"]
    pages = [await open_page(customer) for customer in customers]
    barrier = asyncio.Barrier(len(pages))

    async def wait_for_both_requests(route: Route) -> None:
        await barrier.wait()
        await route.continue_()

    for page in pages:
        await page.route("**/api/hold", wait_for_both_requests, times=1)
        await get_button(page, "C7").click()
    await asyncio.gather(*(get_button(page, "Hold seats").click() for page in pages))
    for page in pages:
        await expect(page.get_by_role("status")).not_to_be_empty()
    messages = [await page.get_by_role("status").inner_text() for page in pages]
    assert sorted(messages) == ["Held C7.", "Seat C7 is taken."]

    loser_index = messages.index("Seat C7 is taken.")
    loser, winner = pages[loser_index], pages[1 - loser_index]
    await expect_seat_state(winner, "C7", "own")
    await expect_seat_state(loser, "C7", "held")
    await expect(get_button(loser, "Check out")).to_be_disabled()
    await save_screenshot(loser, "race-loser")

    await get_button(winner, "Check out").click()
    await expect(winner.get_by_role("listitem")).to_have_text(["C7"])
    await expect_seat_state(loser, "C7", "sold")
    assert await box_office.list_orders(customers[loser_index]) == []
    await hold_seats(winner, "D5", "D6")
    await save_screenshot(winner, "race-winner")


async def test_hold_survives_reload_and_ends_on_release_or_expiry(
    open_page: OpenPage, database: slotdb.AsyncDatabase, box_office: BoxOffice
) -> None:
    page, observer = await open_page("buyer"), await open_page("observer")
    await hold_seats(page, "A1", "A2")
    await page.reload()
    await get_button(page, "Extend").click()
    await expect_message(page, "Extended the hold.")
    await expect_seat_state(observer, "A2", "held")
    await get_button(page, "Release").click()
    await expect_seat_state(observer, "A2", "free")

    async with page.expect_response("**/api/hold") as response_info:
        await hold_seats(page, "B1")
    hold_id = (await (await response_info.value).json())["hold_id"]
    short_ttl_box_office = BoxOffice(database, replace(box_office.event, hold_ttl_seconds=0.1))
    await short_ttl_box_office.extend_hold(
        HeldSeatsRequest(request_id="shorten", customer="buyer", seats=["B1"], hold_id=hold_id)
    )
    await expect_seat_state(page, "B1", "free")
    await expect_message(page, "The hold has ended.")
    await expect(get_button(page, "Check out")).to_be_disabled()


async def test_lost_response_is_retried_without_a_second_order(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    dropped_statuses: list[int] = []

    async def drop_response(route: Route) -> None:
        dropped_statuses.append((await route.fetch()).status)
        await route.abort()

    await page.route("**/api/general-admission", drop_response, times=1)
    await page.get_by_label("Quantity").fill("4")
    await get_button(page, "Buy").click()
    await expect_message(page, "Bought 4 general admission.")
    assert dropped_statuses == [200]
    await expect(page.get_by_role("listitem")).to_have_text(["4 general admission"])
    await expect(page.locator("#remaining")).to_have_text("96 remaining")
    await get_button(page, "Buy").click()
    await expect_message(page, "The limit is 6 tickets per customer.")


async def test_customer_name_stays_text(open_page: OpenPage) -> None:
    customer = '<img src=x onerror="alert(1)">&customer=é#'
    page = await open_page(customer)
    await get_button(page, "Buy").click()
    await expect(page.get_by_role("listitem")).to_have_text(["1 general admission"])
    await expect(page.locator("#orders-heading")).to_have_text(f"Orders of {customer}")
    await expect(page.locator("img")).to_have_count(0)


async def test_best_available_holds_adjacent_seats(open_page: OpenPage, box_office: BoxOffice) -> None:
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="other", seats=["A2"]))
    page = await open_page("buyer")
    await page.get_by_label("Adjacent seats").fill("3")
    await get_button(page, "Best available").click()
    await expect_message(page, "Held A3, A4, A5.")
    await get_button(page, "Check out").click()
    await expect(page.get_by_role("listitem")).to_have_text(["A3, A4, A5"])


async def test_orders_are_shown_after_a_reload(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await get_button(page, "Buy").click()
    await expect(page.get_by_role("listitem")).to_have_count(1)
    await hold_seats(page, "A1")
    await page.reload()
    await expect(page.get_by_role("listitem")).to_have_text(["1 general admission"])


async def test_losing_one_selected_seat_is_announced(open_page: OpenPage, box_office: BoxOffice) -> None:
    page = await open_page("buyer")
    for seat in ("B1", "B2"):
        await get_button(page, seat).click()
    await box_office.hold_seats(SeatsRequest(request_id="1", customer="other", seats=["B2"]))
    await expect_message(page, "Someone else took B2. Choose your seats again.")
    await expect(get_button(page, "Hold seats")).to_be_disabled()


async def test_double_click_places_one_order(open_page: OpenPage, box_office: BoxOffice) -> None:
    page = await open_page("buyer")
    await get_button(page, "Buy").click()
    # The first order is complete before the second half of the double click.
    await expect(page.get_by_role("listitem")).to_have_count(1)
    await page.mouse.down(click_count=2)
    await page.mouse.up(click_count=2)
    await hold_seats(page, "A1")
    assert len(await box_office.list_orders("buyer")) == 1


async def test_spacing_and_case_do_not_evade_the_limit(open_page: OpenPage) -> None:
    page = await open_page("Dee Ó")
    await page.get_by_label("Quantity").fill("6")
    await get_button(page, "Buy").click()
    await expect_message(page, "Bought 6 general admission.")
    for name in ("Dee Ó ", "dee\u00a0 O\u0301", "De\u200be Ó"):
        other_page = await open_page(name)
        await get_button(other_page, "Buy").click()
        await expect_message(other_page, "The limit is 6 tickets per customer.")


async def test_seats_and_messages_fit_a_phone(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await page.set_viewport_size({"width": 390, "height": 560})
    await expect(get_button(page, "A12")).to_be_in_viewport(ratio=1)
    await hold_seats(page, "A1")
    await page.evaluate("scrollTo(0, 0)")
    await expect(page.get_by_role("status")).to_be_in_viewport(ratio=1)
    await save_screenshot(page, "phone")


async def test_many_tabs_do_not_block_an_action(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    for _ in range(7):
        tab = await page.context.new_page()
        await tab.goto(page.url)
        await expect(tab.locator("#connection")).to_have_text("Live")
    await page.bring_to_front()
    await hold_seats(page, "A1")


async def test_invalid_quantities_are_explained(open_page: OpenPage) -> None:
    for label, button_name, quantity in [("Quantity", "Buy", "1.5"), ("Adjacent seats", "Best available", "")]:
        page = await open_page("buyer")
        await page.get_by_label(label).fill(quantity)
        await get_button(page, button_name).click()
        await expect_message(page, "The quantity must be a whole number from 1 to 6.")
    await save_screenshot(page, "invalid-quantity")


async def test_hold_above_the_remaining_limit_is_refused(open_page: OpenPage) -> None:
    page = await open_page("buyer")
    await page.get_by_label("Quantity").fill("2")
    await get_button(page, "Buy").click()
    await expect_message(page, "Bought 2 general admission.")
    for name in ("A1", "A2", "A3", "A4", "A5", "Hold seats"):
        await get_button(page, name).click()
    await expect_message(page, "The limit is 6 tickets per customer.")
    await expect_seat_state(page, "A1", "free")
    await save_screenshot(page, "limit")
