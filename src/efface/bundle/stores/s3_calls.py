"""The calls on a bucket's objects. obstore signs by this machine's clock only, and a bucket refuses a wrong time.

So while the two clocks are far apart, the same calls are signed here instead. That takes a connection for each.
"""

import asyncio
import atexit
import time
from collections.abc import Awaitable, Callable, Mapping
from datetime import datetime, timedelta
from email.utils import parsedate_to_datetime
from functools import cache
from http import HTTPStatus
from typing import TYPE_CHECKING, NamedTuple, TypeVar
from xml.etree import ElementTree

from obstore.exceptions import AlreadyExistsError, BaseError, NotModifiedError, PreconditionError
from obstore.store import S3Store

from efface.bundle.stores.credentials import Keys
from efface.bundle.stores.versions import REFUSALS, Answer, Bucket

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Config

T = TypeVar("T")

CALL_S = 120.0
PARALLEL_WRITES = 16
LINGER_S = 0.1


class Listed(NamedTuple):
    name: str
    size: int
    modified: datetime


@cache
def _linger_at_exit() -> None:
    """obstore's thread needs the interpreter for a moment after it has handed over a result, or aborts the process.

    The library has no call that waits for that thread.
    """
    atexit.register(time.sleep, LINGER_S)


class _Library:
    def __init__(self, bucket: Bucket, prefix: str, keys: Keys) -> None:
        _linger_at_exit()
        self.keys = keys
        options: ClientConfig = {"proxy_url": bucket.proxy} if bucket.proxy else {}
        options |= {"allow_http": bucket.endpoint.startswith("http://"), "timeout": timedelta(seconds=CALL_S)}
        token: S3Config = {"session_token": keys.session_token} if keys.session_token else {}
        self._s3 = S3Store(
            bucket.name,
            prefix=prefix or None,
            endpoint=bucket.endpoint,
            access_key_id=keys.access_key,
            secret_access_key=keys.secret_key,
            region=bucket.region,
            config=token,
            client_options=options,
            retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=30)},
        )

    async def get(self, name: str, unless_tag: str = "") -> tuple[bytes, str] | None:
        try:
            result = await self._s3.get_async(name, options={"if_none_match": unless_tag} if unless_tag else None)
        except NotModifiedError:
            return None
        tag = result.meta["e_tag"] or ""
        return bytes(await result.bytes_async()), tag

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        return bytes(await self._s3.get_range_async(name, start=start, end=end))

    async def modified(self, name: str) -> datetime:
        return (await self._s3.head_async(name))["last_modified"]

    async def put(self, name: str, data: bytes) -> str:
        return (await self._s3.put_async(name, data))["e_tag"] or ""

    async def put_if(self, name: str, data: bytes, tag: str | None) -> str | None:
        try:
            result = await self._s3.put_async(name, data, mode="create" if tag is None else {"e_tag": tag})
        except (AlreadyExistsError, PreconditionError, FileNotFoundError):
            return None
        return result["e_tag"] or ""

    async def listed(self, folder: str) -> list[Listed]:
        found = await self._s3.list(folder).collect_async()
        return [Listed(one["path"], one["size"], one["last_modified"]) for one in found]

    async def delete(self, names: list[str]) -> None:
        await self._s3.delete_async(names)


class _Signed:
    def __init__(self, bucket: Bucket, prefix: str) -> None:
        self._bucket, self._prefix = bucket, prefix and f"{prefix}/"

    async def _send(
        self, method: str, name: str, body: bytes = b"", headers: Mapping[str, str] | None = None
    ) -> Answer:
        return await self._bucket.send(method, self._prefix + name, {}, body, headers, CALL_S)

    async def get(self, name: str, unless_tag: str = "") -> tuple[bytes, str] | None:
        answer = await self._send("GET", name, headers={"if-none-match": unless_tag} if unless_tag else None)
        return None if answer.status == 304 else (_checked(answer).body, answer.tag)

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        answer = _checked(await self._send("GET", name, headers={"range": f"bytes={start}-{end - 1}"}))
        return answer.body if answer.status == 206 else answer.body[start:end]

    async def modified(self, name: str) -> datetime:
        return parsedate_to_datetime(_checked(await self._send("HEAD", name)).headers.get("Last-Modified", ""))

    async def put(self, name: str, data: bytes) -> str:
        return _checked(await self._send("PUT", name, data)).tag

    async def put_if(self, name: str, data: bytes, tag: str | None) -> str | None:
        answer = await self._send("PUT", name, data, {"if-none-match": "*"} if tag is None else {"if-match": tag})
        return None if answer.status in (304, 404, 409, 412) else _checked(answer).tag

    async def listed(self, folder: str) -> list[Listed]:
        query, found = {"list-type": "2", "prefix": self._prefix + (folder and f"{folder}/")}, []
        while True:
            page = ElementTree.fromstring(_checked(await self._bucket.send("GET", "", query)).body)
            for one in page.iterfind("{*}Contents"):
                key, size, modified = (one.findtext("{*}" + field, "") for field in ("Key", "Size", "LastModified"))
                found.append(Listed(key.removeprefix(self._prefix), int(size), datetime.fromisoformat(modified)))
            if not (token := page.findtext("{*}NextContinuationToken")):
                return found
            query["continuation-token"] = token

    async def delete(self, names: list[str]) -> None:
        for at in range(0, len(names), PARALLEL_WRITES):
            some = names[at : at + PARALLEL_WRITES]
            for answer in await asyncio.gather(*(self._send("DELETE", name) for name in some)):
                if b"NoSuchKey" not in answer.body:
                    _checked(answer)


def _checked(answer: Answer) -> Answer:
    if answer.status < 300:
        return answer
    reason = " ".join(answer.body[:300].decode(errors="replace").split())
    raise (FileNotFoundError if answer.status == 404 else OSError)(f"it answers {answer.status}: {reason}")


Caller = _Library | _Signed


class Calls:
    """An absent object raises FileNotFoundError. `get` and `put_if` give None if their condition is false."""

    def __init__(self, bucket: Bucket, prefix: str) -> None:
        self._bucket, self._prefix, self._signed = bucket, prefix, _Signed(bucket, prefix)
        self._library: _Library | None = None

    async def make(self, call: Callable[[Caller], Awaitable[T]]) -> T:
        bucket = self._bucket
        if not bucket.is_skewed:
            keys = await bucket.credentials.current()
            if self._library is None or self._library.keys != keys:
                self._library = _Library(bucket, self._prefix, keys)
            try:
                return await call(self._library)
            except (BaseError, OSError) as error:
                # The refusal of a HEAD has no body to say more.
                if not any(f"{status} {HTTPStatus(status).phrase}" in str(error) for status in REFUSALS):
                    raise
                if await bucket.credentials.after_refusal() == keys:
                    await bucket.read_clock()
                    if not bucket.is_skewed:
                        raise
        return await call(self._signed)
