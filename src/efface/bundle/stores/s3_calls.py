"""The calls on a bucket's objects. obstore signs by this machine's clock only, and a bucket refuses a wrong time.

So while the two clocks are far apart, the same calls are signed here instead. That takes a connection for each.
Listings always are, since obstore takes any page for an empty one.

A proxy before the bucket may answer with a page of its own, and any status. That is an outage. So an object is absent
only if the answer says `NoSuchKey`, and an answer is an object's only if it has the marks of one (`Tagged`).
"""

import asyncio
import atexit
import contextlib
import re
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from datetime import datetime, timedelta
from email.utils import parsedate_to_datetime
from functools import cache
from http import HTTPStatus
from typing import TYPE_CHECKING, Generic, NamedTuple, TypeVar

from obstore.exceptions import AlreadyExistsError, BaseError, NotModifiedError, PreconditionError
from obstore.store import S3Store

from efface.bundle.stores.credentials import Keys
from efface.bundle.stores.versions import FOREIGN, REFUSALS, Answer, Bucket

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult
    from obstore.store import ClientConfig, S3Config

T = TypeVar("T")

CALL_S = 120.0
PARALLEL_WRITES = 16
LINGER_S = 0.1
RETRIES, PAUSE_S = 3, 0.1  # the pause doubles
NEVER_WRITTEN = "probes/never-written"

_S3_TAG = re.compile(r'"?[0-9a-fA-F]{32}(-[0-9]+)?"?')


class Absent(FileNotFoundError):
    """The bucket itself has said that it has no such object."""


class Tagged(NamedTuple, Generic[T]):
    """An answer about one object."""

    value: T
    tag: str
    content_type: str = ""

    @property
    def oddities(self) -> int:
        """Few buckets have one of these, and a web server's own page has both."""
        return (not _S3_TAG.fullmatch(self.tag)) + self.content_type.startswith("text/html")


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
            retry_config={"max_retries": RETRIES, "retry_timeout": timedelta(seconds=30)},
        )

    async def _get(self, name: str, options: "GetOptions") -> Tagged["GetResult"]:
        result = await self._s3.get_async(name, options=options)
        return Tagged(result, result.meta["e_tag"] or "", result.attributes.get("Content-Type", ""))

    async def get(self, name: str, unless_tag: str = "") -> Tagged[bytes | None]:
        try:
            result, tag, content_type = await self._get(name, {"if_none_match": unless_tag} if unless_tag else {})
        except NotModifiedError:
            return Tagged(None, unless_tag)
        return Tagged(bytes(await result.bytes_async()), tag, content_type)

    async def get_range(self, name: str, start: int, end: int) -> Tagged[bytes]:
        result, tag, content_type = await self._get(name, {"range": (start, end)})
        return Tagged(bytes(await result.bytes_async()), tag, content_type)

    async def modified(self, name: str) -> Tagged[datetime]:
        meta = await self._s3.head_async(name)
        return Tagged(meta["last_modified"], meta["e_tag"] or "")

    async def put(self, name: str, data: bytes) -> Tagged[None]:
        return Tagged(None, (await self._s3.put_async(name, data))["e_tag"] or "")

    async def put_if(self, name: str, data: bytes, tag: str | None) -> Tagged[None] | None:
        try:
            result = await self._s3.put_async(name, data, mode="create" if tag is None else {"e_tag": tag})
        except (AlreadyExistsError, PreconditionError, FileNotFoundError) as error:
            if "404 Not Found" in str(error) and "NoSuchKey" not in str(error):
                raise FileNotFoundError(str(error)) from None
            return None
        return Tagged(None, result["e_tag"] or "")

    async def delete(self, names: list[str]) -> None:
        await self._s3.delete_async(names)


class _Signed:
    def __init__(self, bucket: Bucket, prefix: str) -> None:
        self._bucket, self._prefix = bucket, prefix and f"{prefix}/"

    async def _send(
        self, method: str, name: str, body: bytes = b"", headers: Mapping[str, str] | None = None
    ) -> Answer:
        return await self._bucket.send(method, self._prefix + name, {}, body, headers, CALL_S)

    async def get(self, name: str, unless_tag: str = "") -> Tagged[bytes | None]:
        answer = await self._send("GET", name, headers={"if-none-match": unless_tag} if unless_tag else None)
        return Tagged(None, unless_tag) if answer.status == 304 else _tagged(answer, answer.body)

    async def get_range(self, name: str, start: int, end: int) -> Tagged[bytes]:
        answer = await self._send("GET", name, headers={"range": f"bytes={start}-{end - 1}"})
        return _tagged(answer, answer.body if answer.status == 206 else answer.body[start:end])

    async def modified(self, name: str) -> Tagged[datetime]:
        answer = _checked(await self._send("HEAD", name))
        return Tagged(parsedate_to_datetime(answer.headers.get("Last-Modified", "")), answer.tag)

    async def put(self, name: str, data: bytes) -> Tagged[None]:
        return _tagged(await self._send("PUT", name, data), None)

    async def put_if(self, name: str, data: bytes, tag: str | None) -> Tagged[None] | None:
        answer = await self._send("PUT", name, data, {"if-none-match": "*"} if tag is None else {"if-match": tag})
        return None if answer.status in (304, 409, 412) or b"NoSuchKey" in answer.body else _tagged(answer, None)

    async def listed(self, folder: str) -> list[Listed]:
        query, found = {"list-type": "2", "prefix": self._prefix + (folder and f"{folder}/")}, []
        while True:
            page = _checked(await self._page(query)).document("ListBucketResult")
            space = page.tag.removesuffix("ListBucketResult")  # a wildcard for it would take five times as long
            for one in page.findall(f"{space}Contents"):
                key, size, modified = (one.findtext(space + field, "") for field in ("Key", "Size", "LastModified"))
                found.append(Listed(key.removeprefix(self._prefix), int(size), datetime.fromisoformat(modified)))
            if not (token := page.findtext(f"{space}NextContinuationToken")):
                return found
            query["continuation-token"] = token

    async def _page(self, query: Mapping[str, str]) -> Answer:
        """With the library's patience, so that one refusal does not cost a listing all its earlier pages."""
        for tried in range(RETRIES):
            with contextlib.suppress(OSError):
                answer = await self._bucket.send("GET", "", query)
                if answer.status < 500 and answer.status != HTTPStatus.TOO_MANY_REQUESTS:
                    return answer
            await asyncio.sleep(PAUSE_S * 2**tried)
        return await self._bucket.send("GET", "", query)

    async def delete(self, names: list[str]) -> None:
        for at in range(0, len(names), PARALLEL_WRITES):
            some = names[at : at + PARALLEL_WRITES]
            for answer in await asyncio.gather(*(self._send("DELETE", name) for name in some)):
                if b"NoSuchKey" not in answer.body and _checked(answer).status != 204 and not answer.is_marked:
                    raise OSError(FOREIGN)


def _tagged(answer: Answer, value: T) -> Tagged[T]:
    return Tagged(value, _checked(answer).tag, answer.headers.get("Content-Type", ""))


def _checked(answer: Answer) -> Answer:
    if answer.status < 300:
        return answer
    reason = " ".join(answer.body[:300].decode(errors="replace").split())
    raise (FileNotFoundError if answer.status == 404 else OSError)(f"it answers {answer.status}: {reason}")


Caller = _Library | _Signed


class Calls:
    """The one place that tells an object, its absence (`Absent`) and an outage (any other error) apart."""

    def __init__(self, bucket: Bucket, prefix: str) -> None:
        self._bucket, self._prefix, self._signed = bucket, prefix, _Signed(bucket, prefix)
        self._library: _Library | None = None

    async def get(self, name: str, unless_tag: str = "") -> Tagged[bytes | None]:
        """Its value is None if it still has that tag."""
        return await self._read(lambda s3: s3.get(name, unless_tag))

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        return (await self._read(lambda s3: s3.get_range(name, start, end))).value

    async def modified(self, name: str) -> datetime:
        """The refusal of a HEAD has no body to say whose it is, so a GET must confirm it."""
        with contextlib.suppress(FileNotFoundError):
            return (await self._read(lambda s3: s3.modified(name))).value
        await self.get(name)
        return (await self._read(lambda s3: s3.modified(name))).value

    async def put(self, name: str, data: bytes) -> str:
        await self._was_doubted(answer := await self._make(lambda s3: s3.put(name, data)))
        return answer.tag

    async def put_if(self, name: str, data: bytes, tag: str | None) -> str | None:
        """None if the condition is false."""
        if (answer := await self._make(lambda s3: s3.put_if(name, data, tag))) is None:
            return None
        if await self._was_doubted(answer) and (await self.get(name)).value != data:
            raise OSError(FOREIGN)
        return answer.tag

    async def listed(self, folder: str) -> list[Listed]:
        with _telling_absence():
            return await self._signed.listed(folder)

    async def delete(self, names: list[str]) -> None:
        await self._make(lambda s3: s3.delete(names))

    async def _read(self, call: Callable[[Caller], Awaitable[Tagged[T]]]) -> Tagged[T]:
        answer = await self._make(call)
        return _unless_foreign(await self._make(call)) if await self._was_doubted(answer) else answer

    async def _was_doubted(self, answer: Tagged[T]) -> bool:
        """After an odd answer the bucket must show that it is there, since a proxy has its page for any name."""
        if not _unless_foreign(answer).oddities:
            return False
        with contextlib.suppress(Absent):
            await self._make(lambda s3: s3.get(NEVER_WRITTEN))
            raise OSError(FOREIGN)
        return True

    async def _make(self, call: Callable[[Caller], Awaitable[T]]) -> T:
        with _telling_absence():
            return await self._sign_and_make(call)

    async def _sign_and_make(self, call: Callable[[Caller], Awaitable[T]]) -> T:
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


def _unless_foreign(answer: Tagged[T]) -> Tagged[T]:
    if not answer.tag or answer.oddities > 1:
        raise OSError(FOREIGN)
    return answer


@contextlib.contextmanager
def _telling_absence() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        if "NoSuchKey" in str(error):
            raise Absent("it has no such object") from None
        reason = "the bucket does not exist" if "NoSuchBucket" in str(error) else f"{FOREIGN}, with the status 404"
        raise FileNotFoundError(reason) from None
