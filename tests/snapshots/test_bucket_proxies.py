"""A proxy before the bucket may answer with a page of its own. Whatever its status, that is an outage."""

import asyncio
import contextlib
import hashlib
from unittest.mock import patch

import pytest
from aiohttp import web

from efface.bundle.stores import s3
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.places import open_store
from efface.bundle.stores.versions import Bucket
from tests.snapshots.test_buckets import Server

HTML, DATED = b"<html><body>Down for maintenance</body></html>", {"Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
PAGES = {
    "no route": (404, b"404 page not found\n", {}),
    "an empty answer": (200, b"", {}),
    "a page": (200, HTML, {}),
    "a web server's file": (200, HTML, DATED | {"ETag": '"65a1b2c3-2e"', "Content-Type": "text/html"}),
    "a file that is no HTML": (200, b'{"down": true}', DATED | {"ETag": 'W/"e-Ak3"'}),
}
FROM_A_BUCKET = 200, HTML, DATED | {"ETag": f'"{hashlib.md5(HTML).hexdigest()}"', "Content-Type": "text/html"}
CALLS = {
    "get": lambda store: store.get("keys/one"),
    "get_range": lambda store: store.get_range("keys/one", 0, 2),
    "times": lambda store: store.times("keys/one"),
    "names": lambda store: store.names("keys"),
    "put": lambda store: store.put("keys/two", b"more"),
    "delete": lambda store: store.delete(["keys/one"]),
    "versions": lambda store: store.require_no_history("keys"),
}


class Proxy(Server):
    page, pages_left = None, float("inf")

    async def handle(self, request):
        if not self.page or not self.pages_left:
            return await super().handle(request)
        self.pages_left -= 1
        await request.read()
        return web.Response(status=self.page[0], body=self.page[1], headers=self.page[2])


@contextlib.asynccontextmanager
async def behind_a_proxy():
    proxy = Proxy("")
    async with proxy.store() as store:
        await store.put("keys/one", b"sound")
        yield proxy, store


@pytest.mark.parametrize("is_skewed", [False, True])
@pytest.mark.parametrize("page", PAGES)
def test_no_call_takes_a_proxys_page_for_the_buckets_answer(page, is_skewed):
    async def main():
        async with behind_a_proxy() as (proxy, store):
            proxy.page, fooled = PAGES[page], []
            with patch.object(Bucket, "is_skewed", is_skewed), patch.object(s3, "PAUSE_S", 0):
                for name, call in CALLS.items():
                    with contextlib.suppress(ArchiveError):
                        await call(store)
                        fooled.append(name)
            assert not fooled

    asyncio.run(main())


@pytest.mark.parametrize("page", [*PAGES.values(), FROM_A_BUCKET])
def test_one_page_among_sound_answers_gives_the_object_or_an_error(page):
    async def main():
        async with behind_a_proxy() as (proxy, store):
            proxy.page, proxy.pages_left = page, 1
            with contextlib.suppress(ArchiveError):
                assert (await store.get("keys/one")).data == b"sound"
            proxy.pages_left = int(page != FROM_A_BUCKET)  # which nothing tells from the reply to a write
            await store.put("keys/two", b"more")
            assert (await store.get("keys/two")).data == b"more"
            assert not await store.get("keys/three") and not (await store.times("keys/three")).modified_ns

    asyncio.run(main())


def test_a_bucket_whose_tags_are_no_hashes_still_works():
    async def main():
        with patch.object(Server, "_tag", lambda self, name: name in self.objects and f'"{len(self.objects[name])}"'):
            async with behind_a_proxy() as (_, store):
                await store.swap("keys/one", b"sounder", (await store.get("keys/one")).tag)
                assert (await store.get("keys/one")).data == b"sounder"

    asyncio.run(main())


def test_a_bucket_that_lacks_its_variables_fails_when_it_is_used_and_not_when_it_is_opened():
    with patch.dict("os.environ", clear=True):
        store = open_store("s3://second-bucket/efface")
    assert store.place == "s3://second-bucket/efface" and not store.peek("tail", 16)
    for call in CALLS.values():
        with pytest.raises(ArchiveError, match="needs AWS_ENDPOINT_URL"):
            asyncio.run(call(store))
