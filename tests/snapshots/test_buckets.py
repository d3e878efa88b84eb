"""Servers that speak S3 and would break an erasure are refused before they are given anything to keep."""

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.s3 import BucketStore
from tests.snapshots.world import World


@pytest.mark.parametrize(
    ("version", "ignored", "reason"),
    [("v1", "", "old versions"), ("null", "If-Match", "conditional"), ("null", "If-None-Match", "conditional")],
)
async def test_an_unfit_bucket_gets_no_content(version, ignored, reason):
    async def put(request):
        bodies.append(await request.read())
        if {"If-Match", "If-None-Match"}.intersection(map(str.title, request.headers)) - {ignored}:
            return web.Response(status=412)
        return web.Response(headers={"ETag": '"1"', "x-amz-version-id": version})

    bodies, app = [], web.Application()
    app.router.add_put("/{name:.*}", put)
    async with TestServer(app, host="127.0.0.1") as server:
        endpoint = f"http://127.0.0.1:{server.port}"
        environment = {"AWS_ENDPOINT_URL": endpoint, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
        with pytest.raises(ArchiveError, match=reason):
            await World(True, content=BucketStore("s3://efface", environment)).open()
    assert set(bodies) == {b""}


def test_the_endpoint_that_the_library_prefers_is_the_one_checked():
    environment = {"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s"}
    with pytest.raises(ArchiveError, match="must be a URL"):
        BucketStore("s3://efface", environment | {"AWS_ENDPOINT_URL_S3": "no url"})
