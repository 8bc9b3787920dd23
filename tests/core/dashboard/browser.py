"""A page in the system's Chromium."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest
from playwright.async_api import async_playwright, expect

expect.set_options(timeout=30_000)
HAS_CHROMIUM = bool(shutil.which("chromium"))
requires_chromium = pytest.mark.skipif(not HAS_CHROMIUM, reason="Chromium is not installed")


@contextlib.asynccontextmanager
async def open_page(url):
    """Fail if a script of the page raises an error."""
    async with (
        async_playwright() as playwright,
        await playwright.chromium.launch(executable_path=shutil.which("chromium")) as browser,
    ):
        page, errors = await browser.new_page(viewport={"width": 1600, "height": 1000}), []
        page.on("pageerror", lambda error: errors.append(error))
        await page.goto(url)
        yield page
        assert not errors


async def search_nodes(page, query):
    if await page.locator("#detail").is_visible():
        await page.get_by_role("button", name="Close").click()
    await page.get_by_role("searchbox").fill(query)
    await page.keyboard.press("Enter")


async def save_screenshot(page, name):
    if directory := os.environ.get("CELLCASCADE_SCREENSHOTS"):
        await page.screenshot(path=Path(directory) / f"{name}.png", full_page=not await page.is_visible("#detail"))
