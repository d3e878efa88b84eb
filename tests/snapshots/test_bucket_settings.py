"""A bucket's own settings: its lifecycle rules, its versions, its quota, and the proxy before it."""

import asyncio
import base64
import contextlib
import hashlib
import json
import os
import secrets
import subprocess
import sys
from unittest.mock import AsyncMock, patch
from xml.etree import ElementTree

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from efface.bundle.stores import s3
from efface.bundle.stores.credentials import Keys
from efface.bundle.stores.lifecycle import harmful_rule
from efface.bundle.stores.objects import ANCHOR, BALLAST, ArchiveError, Full, Unfit
from efface.bundle.stores.proxies import proxy_for
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.stores.versions import Bucket
from tests.snapshots.servers import SERVERS, bucket_of, running
from tests.snapshots.test_buckets import Server, new_bucket

SMALL = "<Filter><And><Prefix>a/</Prefix><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>"
TIDIES = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
EXPIRES = "<Expiration><Days>30</Days></Expiration>"


def rules(selection: str, action: str = EXPIRES, status: str = "Enabled") -> str:
    rule = f"<Rule><ID>old</ID><Status>{status}</Status>{selection}{action}</Rule>"
    return f'<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">{rule}</LifecycleConfiguration>'


def under(prefix: str) -> str:
    return f"<Filter><Prefix>{prefix}</Prefix></Filter>"


def moves_to(storage_class: str) -> str:
    return f"<Transition><Days>30</Days><StorageClass>{storage_class}</StorageClass></Transition>"


@pytest.mark.parametrize(
    ("configuration", "prefix", "harm"),
    [
        (rules("<Filter/>"), "a/", "deletes"),
        (rules("<Prefix>ba</Prefix>"), "backups/a/", "deletes"),
        (rules(under("a/content-1")), "a/", "deletes"),
        *((rules(under(f"a/{its}")), "a/", "deletes") for its in ("counts/", "recovery-log/", "recovery-copies/")),
        (rules(SMALL), "a/", "deletes"),
        (rules(under(""), "<Expiration><Date>2040-01-01T00:00:00Z</Date></Expiration>"), "", "deletes"),
        (rules(under(""), moves_to("STANDARD_IA") + moves_to("DEEP_ARCHIVE")), "a/", "DEEP_ARCHIVE"),
        (rules(under(""), moves_to("GLACIER_IR")), "a/", ""),
        (rules(under(""), status="Disabled"), "a/", ""),
        (rules(under("ab/")), "a/", ""),
        (rules(under("logs/")), "", ""),
        (rules("<Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>"), "a/", ""),
        (rules(under(""), TIDIES), "", ""),
    ],
)
def test_only_a_rule_that_takes_our_objects_away_is_harmful(configuration, prefix, harm):
    found = harmful_rule(ElementTree.fromstring(configuration), prefix)
    assert harm in found and bool(found) == bool(harm)


@pytest.mark.parametrize("may_read_rules", [True, False])
async def test_a_rule_is_found_when_it_is_added(minio, may_read_rules, monkeypatch):
    bucket, store = await new_bucket(minio)
    if not may_read_rules:
        monkeypatch.setattr(Bucket, "setting", AsyncMock(return_value=None))
        await store.put(ANCHOR, b"anchor")
    await store.require_no_expiry()
    body = rules(under("a/")).encode()
    digest = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    assert (await bucket.send("PUT", "", {"lifecycle": ""}, body, digest)).status == 200
    with pytest.raises(Unfit, match="lifecycle rule 'old', which deletes"):
        await store.require_no_expiry()
    await BucketStore(f"s3://{bucket.name}/b", minio).require_no_expiry()


@pytest.mark.parametrize("server", SERVERS)
def test_a_bucket_with_no_settings_is_fit(request, server):
    store = BucketStore("s3://efface/a", request.getfixturevalue(server))
    asyncio.run(store.require_no_expiry())


async def test_a_bucket_that_will_not_show_its_rules_is_used_as_before():
    class Secretive(Server):
        async def handle(self, request):
            return web.Response(status=403) if "lifecycle" in request.query else await super().handle(request)

    async with Secretive(None).store() as store:
        await store.require_no_expiry()


async def test_object_lock_is_named_since_its_versioning_cannot_be_suspended(minio):
    bucket = bucket_of(minio, f"b{secrets.token_hex(4)}")
    await bucket.send("PUT", "", {}, headers={"x-amz-bucket-object-lock-enabled": "true"})
    with pytest.raises(Unfit, match="object lock"):
        await BucketStore(f"s3://{bucket.name}/a", minio).require_no_history("facts")


@pytest.mark.parametrize(
    ("endpoint", "environment", "proxy"),
    [
        ("https://s3.test", {"HTTP_PROXY": "http://one", "https_proxy": "two:3128"}, "http://two:3128"),
        ("https://s3.test", {"HTTP_PROXY": "http://one"}, ""),
        ("http://s3.test", {"ALL_PROXY": "http://one", "NO_PROXY": "3.test,"}, "http://one"),
        ("http://s3.test", {"ALL_PROXY": "http://one", "no_proxy": "other, .test"}, ""),
        ("http://10.1.2.3:9000", {"HTTP_PROXY": "http://one", "NO_PROXY": "localhost,10.0.0.0/8"}, ""),
        ("http://s3.test", {"HTTP_PROXY": "http://one", "NO_PROXY": "*"}, ""),
    ],
)
def test_the_proxy_follows_the_usual_variables(endpoint, environment, proxy):
    assert proxy_for(endpoint, environment) == proxy


async def test_every_call_goes_through_the_proxy(minio):
    async def forward(request):
        asked.append(request.rel_url.path_qs)
        url, body = minio["AWS_ENDPOINT_URL"] + request.rel_url.raw_path_qs, await request.read()
        async with aiohttp.request(request.method, url, headers=request.headers, data=body or None) as answer:
            return web.Response(status=answer.status, body=await answer.read())

    asked, app = [], web.Application()
    app.router.add_route("*", "/{name:.*}", forward)
    async with TestServer(app, host="127.0.0.1") as proxy:
        store = BucketStore("s3://efface/a", minio | {"HTTP_PROXY": f"http://127.0.0.1:{proxy.port}"})
        assert await store.get("absent") is None
        await store.require_no_history("")
    assert asked == ["/efface/a/absent", "/efface?versioning="]


async def test_a_proxys_refusal_does_not_show_its_password():
    async def refuse(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 407 Refused\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(refuse, "127.0.0.1") as proxy:
        address = f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        bucket = Bucket(f"https://{address}", "efface", "region", Keys("key", "secret"), f"http://me:hidden@{address}")
        with pytest.raises(ArchiveError, match="407") as failure:
            await bucket.versioning()
    assert "hidden" not in str(failure.value)


def test_a_command_that_ends_right_after_its_last_call_is_not_aborted(minio):
    """On one core, the library's thread is most often still at work when the call has returned."""
    program = (
        "import asyncio, os; from efface.bundle.stores.s3 import BucketStore;"
        "os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]);"
        "asyncio.run(BucketStore('s3://efface/a', os.environ).get('absent'))"
    )
    commands = [subprocess.Popen([sys.executable, "-c", program], env=os.environ | minio) for _ in range(12)]
    assert {command.wait() for command in commands} == {0}


async def eventually(look) -> None:
    """MinIO counts a bucket's bytes in the background."""
    async with asyncio.timeout(150):
        while not await look():
            await asyncio.sleep(0.5)


async def is_full(call) -> bool:
    try:
        await call
    except Full:
        return True
    return False


def test_a_bucket_at_its_quota_gives_its_reserve_to_erasures_and_takes_no_more_until_that_fits_again(tmp_path):
    async def set_quota(size: int) -> None:
        body = json.dumps({"size": size, "quota": size, "quotatype": "hard"}).encode()
        answer = await bucket_of(minio, "minio").send("PUT", "admin/v3/set-bucket-quota", {"bucket": "efface"}, body)
        assert answer.status == 200

    async def writes_a_tail() -> bool:
        return not await is_full(store.put(f"tail-{secrets.token_hex(4)}", b"erasure"))

    async def is_short() -> bool:
        await writes_a_tail()
        return await is_full(other.require_room(0))

    async def run() -> None:
        await store.keep_reserve()
        await other.require_room(0)
        await store.put("facts/carbon", bytes(3 << 19))
        await set_quota(2 << 20)
        await eventually(is_short)
        await eventually(writes_a_tail)
        with contextlib.suppress(ArchiveError):
            await store.keep_reserve()
        assert not await store.get(BALLAST) and await writes_a_tail() and await is_full(other.require_room(0))
        await set_quota(4 << 20)
        await store.keep_reserve()
        await other.require_room(0)

    (folder := tmp_path / "minio").mkdir()
    with (
        running("minio", folder, MINIO_SCANNER_SPEED="fastest") as minio,
        patch.multiple(s3, BALLAST_BYTES=1 << 20, ROOM_LASTS_S=0),
    ):
        store, other = (BucketStore("s3://efface/a", minio) for _ in range(2))
        asyncio.run(run())
