"""Steps of the browser tests. Screenshots go to SCREENSHOT_DIRECTORY, if set."""

import os
from collections.abc import Awaitable, Callable
from pathlib import Path

from playwright.async_api import Locator, Page, WebSocketRoute, expect

TIMEOUT_MS = 60_000
OpenPage = Callable[[str], Awaitable[Page]]

expect.set_options(timeout=TIMEOUT_MS)


class Stream:
    """Passes the seat map's updates to the page, unless `is_cut`."""

    is_cut = False

    async def intercept(self, page: Page) -> None:
        def connect_socket(socket: WebSocketRoute) -> None:
            socket.connect_to_server().on_message(lambda message: None if self.is_cut else socket.send(message))

        await page.get_by_label("Your name").blur()
        await page.route_web_socket("**/api/seat-map", connect_socket)
        await page.reload()
        await expect(page.locator("#connection")).to_have_text("Live")


def get_button(page: Page, name: str) -> Locator:
    return page.get_by_role("button", name=name, exact=True)


async def expect_seat_state(page: Page, seat: str, state: str) -> None:
    await expect(get_button(page, seat)).to_have_attribute("data-state", state)


async def expect_message(page: Page, message: str) -> None:
    await expect(page.get_by_role("status")).to_have_text(message)


async def hold_seats(page: Page, *seats: str) -> None:
    for name in (*seats, "Hold seats"):
        await get_button(page, name).click()
    await expect_seat_state(page, seats[0], "own")


async def save_screenshot(page: Page, name: str) -> None:
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        await page.screenshot(path=Path(directory) / f"{name}.png", full_page=True)
