"""Servers that speak S3 in their own way: each either works, or is refused before it is given anything to keep."""

import asyncio
import contextlib
import hashlib
import secrets
from dataclasses import replace
from datetime import timedelta
from unittest.mock import patch

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from efface.bundle.stores import s3
from efface.bundle.stores.objects import ArchiveError, Full, reserve
from efface.bundle.stores.s3 import BucketStore
from efface.snapshots.erase import purge
from tests.snapshots.servers import SERVERS, bucket_of, set_versioning
from tests.snapshots.world import World


class Server:
    """As much of S3 as a swap needs, with a quirk."""

    def __init__(self, quirk):
        self.quirk, self.objects, self.bodies = quirk, {}, []

    def _tag(self, name):
        return f'"{hashlib.md5(self.objects[name]).hexdigest()}"' if name in self.objects else None

    def _holds(self, name, headers):
        if (wanted := headers.get("If-Match")) and self.quirk != "ignores If-Match":
            known = self._tag(name)
            return wanted == {"wants no quotes": known and known.strip('"'), "refuses all": None}.get(self.quirk, known)
        return "If-None-Match" not in headers or name not in self.objects or self.quirk == "ignores If-None-Match"

    async def handle(self, request):
        name, body = request.path, await request.read()
        if "versioning" in request.query:
            if self.quirk == "keeps versions":
                return web.Response(text="<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
            return web.Response(status={"forbids looking": 403}.get(self.quirk, 501))
        if request.method == "POST":
            return web.Response(text="<DeleteResult><Deleted><Key>probe</Key></Deleted></DeleteResult>")
        if request.method == "PUT":
            self.bodies.append(body)
            if self.quirk == "is read-only":
                return web.Response(status=403)
            if not self._holds(name, request.headers):
                return web.Response(status=412)
            if body and self.quirk == "drops a request":
                self.quirk = request.transport.abort()
                return web.Response()
            self.objects[name] = body
            if body and self.quirk == "drops an answer":
                self.quirk = request.transport.abort()
        if name not in self.objects:
            return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
        headers = {"ETag": self._tag(name), "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        headers |= {"x-amz-version-id": "v1"} if self.quirk == "names versions that it does not keep" else {}
        return web.Response(body=self.objects[name] if request.method == "GET" else None, headers=headers)

    @contextlib.asynccontextmanager
    async def store(self):
        app = web.Application()
        app.router.add_route("*", "/{name:.*}", self.handle)
        async with TestServer(app, host="127.0.0.1") as server:
            keys = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
            yield BucketStore("s3://efface", keys | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.port}"})


@pytest.mark.parametrize("place", ["content", "bundle"])
@pytest.mark.parametrize(
    ("quirk", "reason"),
    [
        ("keeps versions", "old versions"),
        ("ignores If-Match", "ignores conditional"),
        ("ignores If-None-Match", "ignores conditional"),
        ("refuses all", "whose condition holds"),
        ("forbids looking", "allow s3:GetBucketVersioning"),
    ],
)
async def test_an_unfit_bucket_gets_no_content(quirk, reason, place):
    server = Server(quirk)
    async with server.store() as store:
        with pytest.raises(ArchiveError, match=reason):
            await World(True, **{place: store}).open()
    assert not any(server.bodies)


@pytest.mark.parametrize(
    "quirk", ["wants no quotes", "drops a request", "drops an answer", "names versions that it does not keep"]
)
async def test_a_swap_gets_through(quirk):
    server = Server(quirk)
    async with server.store() as store:
        await store.require_no_history("")
        await store.swap("head", b"second", await store.swap("head", b"first", None))
    assert server.objects["/efface/head"] == b"second"


async def test_a_bucket_that_has_become_read_only_is_found_out():
    server = Server(None)
    async with server.store() as store:
        site = replace((await World(False).open()).archive.site, content=store)
        await store.put(marker := site.new_marker(), b"marker")
        await site.try_write(marker)
        server.quirk = "is read-only"
        with pytest.raises(ArchiveError, match="403"):
            await site.try_write(marker)


async def new_bucket(environment):
    bucket = bucket_of(environment, f"b{secrets.token_hex(4)}")
    await bucket.request("PUT", {})
    return bucket, BucketStore(f"s3://{bucket.name}/a", environment)


@pytest.mark.parametrize(("plain", "place"), [(True, "content"), (True, "bundle"), (False, "bundle")])
async def test_no_erasure_verifies_while_an_old_version_holds_it(minio, plain, place):
    async def once_versioning_is_on(*arguments, purge_file=purge._purge_file):
        await set_versioning(bucket, "Enabled")
        return await purge_file(*arguments)

    bucket, store = await new_bucket(minio)
    world = await World(plain, **{place: store}).open()
    world.record("gone", "u1")
    await world.take(1)
    with patch.object(purge, "_purge_file", once_versioning_is_on), pytest.raises(ArchiveError, match="suspend its"):
        await world.erase("u1")
    await set_versioning(bucket, "Suspended")
    with pytest.raises(ArchiveError, match="delete those of a/"):
        await world.leftovers("u1")
    with pytest.raises(ArchiveError, match="delete those of a/"):
        await world.erase("u1")


async def test_sealed_snapshots_may_keep_versions(minio):
    bucket, store = await new_bucket(minio)
    await set_versioning(bucket, "Enabled")
    world = await World(False, content=store).open()
    world.record("gone", "u1")
    await world.take(1)
    assert sum((await world.erase("u1")).values()) == 1


async def test_a_bucket_whose_versioning_left_nothing_is_fit(minio):
    bucket, store = await new_bucket(minio)
    for status in ("Enabled", "Suspended"):
        await set_versioning(bucket, status)
    world = await World(True, bundle=store).open()
    world.record("gone", "u1")
    await world.take(1)
    assert sum((await world.erase("u1")).values()) == 1


def test_the_endpoint_that_the_library_prefers_is_the_one_checked():
    environment = {"AWS_ENDPOINT_URL": "http://127.0.0.1:1", "AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s"}
    with pytest.raises(ArchiveError, match="must be a URL"):
        BucketStore("s3://efface", environment | {"AWS_ENDPOINT_URL_S3": "no url"})


async def test_either_name_of_the_endpoint_is_enough(minio):
    environment = {name.replace("ENDPOINT_URL", "ENDPOINT_URL_S3"): value for name, value in minio.items()}
    assert await BucketStore("s3://efface", environment).get("absent") is None


async def test_a_missing_bucket_does_not_read_as_empty(minio):
    store = BucketStore("s3://never-made/a", minio)
    for read in store.get, store.names:
        with pytest.raises(ArchiveError, match="never-made"):
            await read("head")


async def test_a_bucket_whose_versioning_is_turned_on_later_keeps_no_old_version_of_an_erased_text(minio):
    bucket, store = await new_bucket(minio)
    world = await World(True, content=store).open()
    world.record("hers", "ada")
    await world.take(1)
    await set_versioning(bucket, "Enabled")
    assert not await bucket.old_version("a/")
    with pytest.raises(ArchiveError, match="versioning"):
        await world.erase("ada")
    assert not await bucket.old_version("a/")


async def sizes_in(store, folder):
    return [found.size for found in await store._calls.listed(folder)]


@pytest.mark.parametrize("server", SERVERS)
def test_no_late_write_brings_deleted_plain_files_back(request, server):
    async def run(environment):
        store = BucketStore(f"s3://efface/{secrets.token_hex(4)}", environment)
        world = await World(True, content=store).open()
        world.record("first", "u1")
        world.record("second", "u2")
        with patch.object(store, "_write", wraps=store._write) as writes:
            await world.take(1)
            await world.erase("u1")
        assert any(await sizes_in(store, folder := world.archive.catalog.archive))
        await world.retain()
        for late in writes.call_args_list:
            with contextlib.suppress(ArchiveError):
                await store._write(*late.args)
        assert not any(await sizes_in(store, folder))

    asyncio.run(run(request.getfixturevalue(server)))


async def test_nor_does_a_write_whose_sender_failed_before_any_try_had_arrived(minio):
    async def hold_text(name, data, tag):
        if b"secret" not in data:
            return await write(name, data, tag)
        held.append((name, data, tag))
        raise ArchiveError("no answer")

    _, store = await new_bucket(minio)
    world, write, held = await World(True, content=store).open(), store._write, []
    world.record("first", "u1", text="secret")
    with patch.object(store, "_write", hold_text), pytest.raises(ArchiveError, match="no answer"):
        await world.take(1)
    await world.erase("u1")
    assert await write(*held[0]) is None
    assert not any(await sizes_in(store, world.archive.catalog.archive))


async def test_a_tombstone_is_unseen_and_is_deleted_once_it_is_old(minio):
    _, store = await new_bucket(minio)
    await store.put(name := f"content-0/0-0/1-{'0' * 16}", b"text")
    await store.bury([name])
    for life, left in (s3.TOMBSTONE_LIFE, [0]), (timedelta(minutes=-1), []):
        with patch.object(s3, "TOMBSTONE_LIFE", life):
            assert (await store.get(name), await store.names("content-0")) == (None, [])
        await store.bury([])
        assert await sizes_in(store, "content-0") == left


async def test_no_late_write_brings_back_a_plain_file_that_a_full_bucket_has_deleted(minio):
    _, store = await new_bucket(minio)
    world = await World(True, content=store).open()
    world.record("first", "u1", text="secret")
    with patch.object(store, "_write", wraps=store._write) as writes:
        await world.take(1)
    with patch.object(store, "_leave_tombstones", side_effect=Full("no room")), contextlib.suppress(Full):
        await world.erase("u1")
        await world.retain()
    await world.erase("u1")
    await world.retain()
    late = next(call.args for call in writes.call_args_list if b"secret" in call.args[1])
    with contextlib.suppress(ArchiveError):
        await store._write(*late)
    assert not any(await sizes_in(store, late[0].partition("/")[0]))


async def test_a_full_bucket_deletes_a_plain_file_once_no_write_can_be_on_its_way(minio):
    _, store = await new_bucket(minio)
    name, other = f"content-0/0-0/1-{'0' * 16}", BucketStore(store.place, minio)
    await store.replace(name, b"text", await reserve(store, name))
    with patch.object(other, "_put_empty", side_effect=Full("no room")):
        with pytest.raises(Full, match="35 minutes"):
            await other.bury([name])
        with patch.object(other, "_write", wraps=other._write) as writes, pytest.raises(Full):
            await other.replace(name, b"more text", (await other.get(name)).tag)
        assert not any(call.args[1] for call in writes.call_args_list)
        with patch.object(s3, "LATE", timedelta(minutes=-1)):
            await other.bury([name])
    assert not await sizes_in(store, "content-0")
