import shutil
import uuid

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.http.live import PATIENCE_S, Caller

QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"]


@pytest.fixture(scope="module")
def browser():
    path = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
    if not path:
        pytest.skip("the console's tests need Chromium on PATH")
    expect.set_options(timeout=PATIENCE_S * 1000)
    # Not for the whole session: while it is open, Playwright's event loop keeps asyncio tests from running.
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=QUIET)


@pytest.fixture
def page(browser, cluster):
    """The sign-in page. The test fails if a script fails, the policy is violated or another host is asked."""
    problems = []
    with browser.new_context(viewport={"width": 1200, "height": 760}) as context:
        page = context.new_page()
        page.set_default_timeout(PATIENCE_S * 1000)
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Failed to load" in message.text or problems.append(message.text))
        page.on("request", lambda request: cluster.urls[0] in request.url or problems.append(request.url))
        page.goto(cluster.urls[0])
        yield page
    assert problems == []


@pytest.fixture
def api(cluster):
    return Caller(cluster)


@pytest.fixture
def tenant():
    """A name that would show if it were ever taken for markup, a path or a query."""
    return f"<img src=x onerror=alert(1)>/&#? {uuid.uuid4().hex[:8]}"
