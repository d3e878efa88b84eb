"""Credentials that change, against a real MinIO. Every source is a file or a mock on loopback that the test names."""

import asyncio
import contextlib
import hashlib
import secrets
import traceback
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from xml.etree import ElementTree

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from efface.bundle.stores import credentials
from efface.bundle.stores.credentials import AGENT, FILE, WEB_IDENTITY, Keys
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.stores.places import environment_for
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.stores.versions import Bucket
from tests.snapshots.servers import KEY, SECRET


def store_with(minio, variables):
    environment = {"AWS_ENDPOINT_URL": minio["AWS_ENDPOINT_URL"], **variables}
    return BucketStore(f"s3://efface/{secrets.token_hex(4)}", {name: str(one) for name, one in environment.items()})


def write_profile(path, keys, name="default"):
    lines = f"aws_access_key_id = {keys.access_key}\naws_secret_access_key = {keys.secret_key}\n"
    path.write_text(f"[other]\n[{name}]\n{lines}aws_session_token = {keys.session_token}\n")


async def use(store):
    """Makes calls by both signers."""
    await store.put(name := secrets.token_hex(4), b"text")
    assert (await store.get(name)).data == b"text"
    await store.require_no_history("")


async def session_of(minio):
    """Real temporary keys, which work only with their token."""

    class TokenService(Bucket):
        SERVICE = "sts"

    signer = TokenService(minio["AWS_ENDPOINT_URL"], "", "us-east-1", Keys(KEY, SECRET))
    url, body = URL(f"{signer.endpoint}/"), b"Action=AssumeRole&Version=2011-06-15"
    headers = signer._signed(Keys(KEY, SECRET), "POST", url, hashlib.sha256(body).hexdigest())
    headers["content-type"] = "application/x-www-form-urlencoded"
    async with aiohttp.request("POST", url, data=body, headers=headers) as response:
        answer = ElementTree.fromstring(await response.read())
    return Keys(*(answer.findtext(f".//{{*}}{name}") for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")))


@pytest.fixture
def clock(monkeypatch):
    now = [0.0]
    monkeypatch.setattr(credentials, "_now_s", lambda: now[0])
    return now


class Issuer:
    """A token service and a pod's agent. Its clock is a day ahead, and what it gives lasts an hour."""

    def __init__(self, keys):
        self.keys, self.shown, self.status = keys, [], 200

    async def answer(self, request):
        form, keys, now = await request.post(), self.keys, datetime.now(UTC) + timedelta(days=1)
        self.shown.append(form.get("WebIdentityToken") or request.headers["Authorization"])
        fields = {"AccessKeyId": keys.access_key, "SecretAccessKey": keys.secret_key}
        fields["Expiration"] = f"{now + timedelta(hours=1):%Y-%m-%dT%H:%M:%SZ}"
        reply = {"status": self.status, "headers": {"Date": format_datetime(now, usegmt=True)}}
        if not form:
            return web.json_response(fields | {"Token": keys.session_token}, **reply)
        assert (form["Action"], form["RoleArn"]) == ("AssumeRoleWithWebIdentity", "arn:role")
        inner = "".join(f"<{k}>{v}</{k}>" for k, v in (fields | {"SessionToken": keys.session_token}).items())
        return web.Response(
            text=f'<R xmlns="urn:test"><Result><Credentials>{inner}</Credentials></Result></R>', **reply
        )


@contextlib.asynccontextmanager
async def role(source, minio, token_file):
    issuer = Issuer(await session_of(minio))
    token_file.write_text("first\n")
    async with RawTestServer(issuer.answer, host="127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.port}"
        variables = {
            WEB_IDENTITY: {WEB_IDENTITY: token_file, "AWS_ROLE_ARN": "arn:role", "AWS_ENDPOINT_URL_STS": url},
            AGENT: {AGENT: url, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": token_file},
        }
        yield issuer, lambda: store_with(minio, variables[source])


async def until(condition):
    async with asyncio.timeout(30):
        while not await condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("first_call", [use, lambda store: store.require_no_history("")])
async def test_a_refused_call_is_made_again_with_what_the_file_has_now(minio, tmp_path, clock, first_call):
    write_profile(path := tmp_path / "credentials", Keys("withdrawn", "withdrawn-secret"), "nodes")
    store = store_with(minio, {FILE: path, "AWS_PROFILE": "nodes"})
    with pytest.raises(ArchiveError):
        await first_call(store)
    write_profile(path, await session_of(minio), "nodes")
    await first_call(store)


async def test_a_file_is_read_again_before_any_refusal_and_a_torn_one_is_passed_over(minio, tmp_path, clock):
    write_profile(path := tmp_path / "credentials", Keys(KEY, SECRET))
    await use(store := store_with(minio, {FILE: path}))
    path.write_text("[default]\naws_access_key_id = half")
    assert await store._bucket.credentials.after_refusal() == Keys(KEY, SECRET)
    await use(store)
    write_profile(path, session := await session_of(minio))
    clock[0] += credentials.REREAD_S

    async def uses_the_session():
        await use(store)
        return store._calls._library.keys == session

    await until(uses_the_session)


@pytest.mark.parametrize("source", [WEB_IDENTITY, AGENT])
async def test_a_role_is_renewed_at_half_its_life_and_outlasts_its_issuers_outage(source, minio, tmp_path, clock):
    async with role(source, minio, tmp_path / "token") as (issuer, open_store):
        await asyncio.gather(use(store := open_store()), use(open_store()))
        clock[0] = 1700
        await use(store)
        assert issuer.shown == ["first"]

        (tmp_path / "token").write_text("second")
        issuer.keys, clock[0] = await session_of(minio), 1900

        async def is_renewed():
            await use(store)
            return store._calls._library.keys == issuer.keys

        await until(is_renewed)
        assert issuer.shown == ["first", "second"]

        issuer.status, clock[0] = 503, 1900 + 3500
        await use(store)
        clock[0] += 200
        with pytest.raises(ArchiveError, match=f"no credentials from {source}: it answers 503"):
            await store.get("absent")
        issuer.status, clock[0] = 200, clock[0] + credentials.REREAD_S
        await use(store)


@pytest.mark.parametrize(
    ("text", "reason"),
    [
        (None, "No such file"),
        ("[other]\n", r"no profile \[default\]"),
        ("[default]\naws_access_key_id =\naws_secret_access_key = hidden\n", "missing or damaged"),
        ("aws_secret_access_key = hidden\n", "cannot be read"),
    ],
)
async def test_a_bad_file_is_named_and_no_key_is_shown(minio, tmp_path, text, reason):
    if text:
        (tmp_path / "credentials").write_text(text)
    with pytest.raises(ArchiveError, match=f"{FILE}: .*{reason}") as failure:
        await store_with(minio, {FILE: tmp_path / "credentials"}).get("absent")
    assert "hidden" not in str(failure.value)


@pytest.mark.parametrize("ahead_s", [0, 9999], ids=["by the library", "by our signer"])
@pytest.mark.parametrize("line_break", ["", "\n"])
async def test_a_refusal_that_quotes_the_sessions_token_is_shown_without_it(ahead_s, line_break):
    async def refuse(request):
        reason = f"<Code>ExpiredToken</Code><Message>No</Message><Token-0>{request.headers['x-amz-security-token']}"
        return web.Response(status=400, text=f'<?xml version="1.0"?>{line_break}<Error>{reason}</Token-0></Error>')

    async with RawTestServer(refuse, host="127.0.0.1") as server:
        keys = {credentials.KEY: KEY, credentials.SECRET: SECRET, credentials.TOKEN: (token := secrets.token_hex())}
        store = store_with({"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.port}"}, keys)
        store._bucket.ahead_s = ahead_s
        with pytest.raises(ArchiveError, match="ExpiredToken") as failure:
            await store.get("absent")
    assert token not in "".join(traceback.format_exception(failure.value))


async def test_a_buckets_own_file_wins_over_the_general_keys(minio, tmp_path):
    write_profile(path := tmp_path / "credentials", Keys(KEY, SECRET))
    variables = {credentials.KEY: "of-another", credentials.SECRET: "bucket", f"{FILE}__EFFACE": str(path)}
    await use(store_with(minio, environment_for("s3://efface/x", variables)))


async def test_no_call_fails_while_the_file_is_renewed_under_load(minio, tmp_path, clock):
    write_profile(path := tmp_path / "credentials", Keys(KEY, SECRET))
    store = store_with(minio, {FILE: path})
    await use(store)
    for _ in range(3):
        calls, session = asyncio.gather(*(use(store) for _ in range(16))), await session_of(minio)
        path.unlink()
        assert await store._bucket.credentials.after_refusal() != session
        write_profile(path, session)
        assert await store._bucket.credentials.after_refusal() == session
        await calls


@pytest.mark.parametrize(
    ("variables", "needed"),
    [
        ({}, "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY"),
        ({WEB_IDENTITY: "token", "AWS_ROLE_ARN": "arn:role"}, "AWS_ENDPOINT_URL_STS"),
    ],
)
def test_no_source_has_a_default_address(minio, variables, needed):
    """The store is never made, so it cannot send anything."""
    with pytest.raises(ArchiveError, match=f"needs {needed} in"):
        store_with(minio, variables)
