"""Starts `slotdb dev` from the binary that SLOTDB_BINARY names. Each test has its own event."""

import os
import shutil
import subprocess
import sys
import uuid
from collections.abc import AsyncIterator, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import pytest
from pages import TIMEOUT_MS, OpenPage
from playwright.async_api import Error, Page, async_playwright, expect

import slotdb
from ticketing.box_office import BoxOffice
from ticketing.model import Event


@contextmanager
def run_server(*command: str | Path) -> Iterator[str]:
    """Yields the address that the process prints."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, cwd=Path(__file__).parents[1]) as process:
        try:
            assert process.stdout is not None
            yield next(line for line in process.stdout if line.startswith("listening on ")).split()[-1]
        finally:
            process.kill()


def run_cluster(data_directory: Path) -> AbstractContextManager[str]:
    binary = os.environ.get("SLOTDB_BINARY", "slotdb")
    return run_server(binary, "dev", "--port", "0", "--data-directory", data_directory)


@pytest.fixture(scope="session")
def nodes(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_cluster(tmp_path_factory.mktemp("data")) as addresses:
        yield addresses


@pytest.fixture
async def database(nodes: str) -> AsyncIterator[slotdb.AsyncDatabase]:
    async with slotdb.AsyncDatabase(nodes, timeout=60) as database:
        yield database


@pytest.fixture
async def box_office(database: slotdb.AsyncDatabase) -> BoxOffice:
    box_office = BoxOffice(database, Event(str(uuid.uuid4())))
    await box_office.create_schema()
    return box_office


@pytest.fixture
def page_url(nodes: str, box_office: BoxOffice) -> Iterator[str]:
    """The URL of a server process for the same event as `box_office`."""
    arguments = ["--nodes", nodes, "--port", "0", "--event-id", box_office.event.event_id]
    with run_server(sys.executable, "-m", "ticketing", *arguments) as url:
        yield url


@pytest.fixture
async def open_page(page_url: str) -> AsyncIterator[OpenPage]:
    """Opens the page for a customer in a new browser context. An uncaught script error fails the test."""
    executable_path = os.environ.get("CHROMIUM_BINARY") or shutil.which("chromium")
    assert executable_path, "chromium is not on PATH and CHROMIUM_BINARY is not set"
    script_errors: list[Error] = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=executable_path, args=["--disable-background-networking", "--disable-gpu", "--disable-quic"]
        )

        async def open_customer_page(customer: str) -> Page:
            context = await browser.new_context(viewport={"width": 800, "height": 800})
            context.set_default_timeout(TIMEOUT_MS)
            page = await context.new_page()
            page.on("pageerror", lambda error: script_errors.append(error))
            await page.goto(page_url)
            await expect(page.locator("#connection")).to_have_text("Live")
            await page.get_by_label("Your name").fill(customer)
            return page

        yield open_customer_page
        await browser.close()
    assert script_errors == []
