"""An object store in an S3-compatible bucket. Conditional writes shut out earlier writers.

The endpoint and credentials are only ever the ones given: no metadata service or default host is tried.

A condition does not stop a write that arrives after its object was deleted: "absent" holds again, and MinIO takes any
tag then. So a file that is buried leaves a tombstone, an empty object that is neither listed nor read. A bucket with no
room for one keeps the file until every write that was sent is too old to be taken.

A bucket does not tell its room, so the bundle's keeps a *ballast*. A write that finds no room deletes it, and writes
that can be done without are refused until it fits again (journal/bucket-settings.md).
"""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from datetime import timedelta
from typing import TypeVar
from xml.etree.ElementTree import ParseError

from obstore.exceptions import BaseError

from efface.bundle.stores.credentials import credentials_in, missing_variables
from efface.bundle.stores.lifecycle import announced_rule, harmful_rule
from efface.bundle.stores.objects import (
    ANCHOR,
    BALLAST,
    HAS_HAD_BALLAST,
    OWN_NAME,
    ArchiveError,
    Conflict,
    Full,
    Identity,
    Stored,
    Times,
    Unfit,
)
from efface.bundle.stores.proxies import proxy_for
from efface.bundle.stores.s3_calls import PARALLEL_WRITES, Absent, Calls
from efface.bundle.stores.versions import Bucket

T = TypeVar("T")

TRIES = 4
PAUSE_S = 0.05  # doubles with each try
ANCHOR_LASTS_S = 10.0  # so that few writes of the tail wait for a second request
TOMBSTONE_LIFE = timedelta(days=1)  # far beyond the 15 minutes for which S3 accepts a request's signature
SENT = "text-sent"  # is rewritten before plain text is sent, so that its time says when that last was
SENT_LASTS_S = 60.0
LATE = timedelta(minutes=35)  # those 15 minutes, as many for a clock that is ahead, and SENT_LASTS_S
BALLAST_BYTES = 64 << 20
ROOM_LASTS_S = 2.0

_FULL = re.compile("QuotaExceeded|StorageFull|Insufficient ?Storage")  # in a server's refusal
_FALSE_TAG = f'"{0:032}"'


class BucketStore:
    def __init__(self, url: str, environment: Mapping[str, str]) -> None:
        self.place = url
        # The library reads the first by itself and lets it win, so it is the one to check.
        endpoint = environment.get("AWS_ENDPOINT_URL_S3") or environment.get("AWS_ENDPOINT_URL", "")
        if missing := ["AWS_ENDPOINT_URL"] * (not endpoint) + missing_variables(environment):
            raise ArchiveError(f"{url} needs {', '.join(missing)} in the environment")
        if not re.fullmatch(r"https?://[A-Za-z0-9.:\[\]_-]+(/[A-Za-z0-9./_-]*)?", endpoint):
            raise ArchiveError("AWS_ENDPOINT_URL and AWS_ENDPOINT_URL_S3 must be a URL such as https://HOST:PORT")
        name, _, prefix = url.removeprefix("s3://").partition("/")
        self._prefix = prefix.strip("/")
        self._bucket = bucket = Bucket(
            endpoint,
            name,
            environment.get("AWS_REGION") or "us-east-1",
            credentials_in(environment),
            proxy_for(endpoint, environment),
        )
        self._calls = Calls(bucket, self._prefix)
        self._sent_s = float("-inf")
        self._expired: set[str] = set()  # tombstones, which the next burial deletes
        self._probing = asyncio.Lock()
        self._is_probed = False
        self._anchored_ns, self._anchor_seen_s = 0, 0.0
        self._is_short, self._room_seen_s = False, float("-inf")
        self._strips_quotes = False  # some servers refuse a tag in the quotes that they gave it
        self._matches_absent = False  # MinIO takes any tag for an object that does not exist

    async def identity(self, is_writer: bool = False) -> Identity:
        if not self._anchored_ns or time.monotonic() > self._anchor_seen_s + ANCHOR_LASTS_S:
            self._anchored_ns, self._anchor_seen_s = (await self.times(ANCHOR)).modified_ns, time.monotonic()
        at_ns = int(self._bucket.now().timestamp() * 10**9)
        return Identity(self.place.rstrip("/"), anchored_ns=self._anchored_ns, at_ns=at_ns)

    async def times(self, name: str) -> Times:
        with self._translated(), contextlib.suppress(Absent):
            return Times(int((await self._calls.modified(name)).timestamp()) * 10**9)
        return Times()

    async def claim(self) -> None:
        """Tags shut earlier writers out."""
        await self._probe()

    async def claim_part(self, part: str) -> "BucketStore":
        return self

    async def get(self, name: str) -> Stored | None:
        stored = await self._get(name)
        return None if stored and _is_tombstone(name, len(stored.data)) else stored

    async def reread(self, name: str, before: Stored) -> Stored | None:
        stored = await self._get(name, before)
        return None if stored and _is_tombstone(name, len(stored.data)) else stored

    def peek(self, name: str, size: int) -> None:
        """Every read waits."""

    async def _get(self, name: str, before: Stored | None = None) -> Stored | None:
        with self._translated(), contextlib.suppress(Absent):
            data, tag, _ = await self._calls.get(name, before.tag if before else "")
            return before if data is None else Stored(data, tag)
        return None

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        with self._translated():
            return await self._calls.get_range(name, start, end)

    async def put(self, name: str, data: bytes) -> None:
        await self.swap(name, data, None)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        return await self.swap(name, data, tag)

    async def append(self, names: list[str], data: bytes, at: int, then: str) -> Stored | None:
        raise ArchiveError(f"{self.place} is a bucket, which takes no append")

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        await self._probe()
        if tag is not None and self._matches_absent and not await self._has(name):
            raise Conflict(self.place)
        return await self._swap(name, data, tag)

    async def names(self, folder: str) -> list[str]:
        with self._translated():
            listed = await self._calls.listed(folder)
        names, oldest = [], self._bucket.now() - TOMBSTONE_LIFE
        for found in listed:
            if not _is_tombstone(found.name, found.size):
                names.append(found.name)
            elif found.modified < oldest:
                self._expired.add(found.name)
        return names

    async def delete(self, names: list[str]) -> None:
        if names:
            with self._translated():
                await self._calls.delete(names)

    async def bury(self, names: list[str]) -> None:
        expired, self._expired = self._expired, set()
        await self.delete(sorted(expired))
        try:
            await self._leave_tombstones(names)
        except Full as failure:
            if await self._may_get_late_text():
                wait = f"Plain files are deleted from it {LATE.seconds // 60} minutes after the last was written"
                raise Full(f"{failure}. {wait}, or once it has room") from failure
            await self.delete(names)
            with contextlib.suppress(Full):  # or no erasure would complete in a full bucket
                await self._leave_tombstones(names)

    async def _leave_tombstones(self, names: list[str]) -> None:
        for at in range(0, len(names), PARALLEL_WRITES):
            await asyncio.gather(*map(self._put_empty, names[at : at + PARALLEL_WRITES]))

    async def _put_empty(self, name: str) -> str:
        return await self._send(lambda: self._calls.put(name, b""))

    async def _announce_text(self) -> None:
        if (began_s := time.clock_gettime(time.CLOCK_BOOTTIME)) > self._sent_s + SENT_LASTS_S:
            await self._put_empty(SENT)
            self._sent_s = began_s

    async def _may_get_late_text(self) -> bool:
        with self._translated():
            await self._bucket.read_clock()
        return (await self.times(SENT)).modified_ns > (self._bucket.now() - LATE).timestamp() * 10**9

    async def discard(self, names: list[str]) -> None:
        await self.delete(names)

    async def require_room(self, size: int) -> None:
        if time.monotonic() > self._room_seen_s + ROOM_LASTS_S:
            is_short = not await self._has(BALLAST) and await self._has(HAS_HAD_BALLAST)
            self._is_short, self._room_seen_s = is_short, time.monotonic()
        if self._is_short:
            raise Full(f"{self.place} is full, but for the room that is kept for erasures")

    async def keep_reserve(self) -> None:
        """The ballast is one object, so a server whose count of used bytes lags takes it only if all of it fits."""
        if not await self._has(BALLAST):
            ballast = await asyncio.to_thread(secrets.token_bytes, BALLAST_BYTES)  # which no server can compress
            with self._translated():
                await self._calls.put_if(BALLAST, ballast, None)
        if not await self._has(HAS_HAD_BALLAST):
            await self._put_empty(HAS_HAD_BALLAST)

    async def _has(self, name: str) -> bool:
        return await self.times(name) != Times()

    async def _send(self, write: Callable[[], Awaitable[T]]) -> T:
        """A write that finds no room takes the ballast's."""
        try:
            with self._translated():
                return await write()
        except Full:
            if not await self._has(BALLAST):
                raise
        await self.delete([BALLAST])
        self._room_seen_s = float("-inf")
        with self._translated():
            return await write()

    async def require_no_history(self, prefix: str) -> None:
        """Suspending versioning keeps the versions that there are, so then they are listed."""
        problem = f"{self.place} keeps old versions of objects, which would outlive an erasure"
        if (versioning := await self._bucket.versioning()) == "Enabled":
            raise Unfit(f"{problem}: {await self._how_to_end_versioning()}")
        if versioning and (old := await self._bucket.old_version(f"{self._prefix}/{prefix}".lstrip("/"))):
            raise Unfit(f"{problem}: delete those of {old}")

    async def _how_to_end_versioning(self) -> str:
        """Object lock and replication both need versioning, so a bucket that has none has neither."""
        if (lock := await self._bucket.setting("object-lock")) is not None and lock.findtext("{*}ObjectLockEnabled"):
            return "its object lock cannot be lifted, so move to another bucket"
        if (rules := await self._bucket.setting("replication")) is not None and rules.find("{*}Rule") is not None:
            return "end its replication, suspend its versioning, and delete them and their replicas"
        return "suspend its versioning, and delete them"

    async def require_no_expiry(self) -> None:
        """A user who may not read the rules is still told which one will delete an object."""
        prefix = self._prefix and f"{self._prefix}/"
        if (rules := await self._bucket.setting("lifecycle")) is not None:
            rule = harmful_rule(rules, prefix)
        else:
            with self._translated():
                rule = announced_rule((await self._bucket.send("HEAD", prefix + ANCHOR, {})).headers)
        if rule:
            raise Unfit(
                f"{self.place} has {rule}. Old objects stay in use, and efface deletes its own once they are not."
                " Remove the rule, or keep it off this prefix"
            )

    async def _swap(self, name: str, data: bytes, tag: str | None) -> str:
        """A write that failed may have landed, and so may one whose repeat was refused: only the object can tell."""
        failure = ArchiveError(f"{self.place} refuses a conditional write whose condition holds")
        for tried in range(TRIES):
            if tag is not None and name.startswith("content-"):  # a sealed file is written with no tag
                await self._announce_text()
            try:
                if (written := await self._write(name, data, tag)) is not None:
                    return written
            except ArchiveError as error:
                failure = error
            stored = await self._get(name)
            if stored and stored.data == data:
                return stored.tag
            if (stored and stored.tag.strip('"')) != (tag and tag.strip('"')):
                raise Conflict(self.place)
            await asyncio.sleep(PAUSE_S * 2**tried if tried else 0)
        raise failure

    async def _write(self, name: str, data: bytes, tag: str | None) -> str | None:
        """One try. None if the server says that the condition is false."""
        if tag is not None and self._strips_quotes:
            tag = tag.strip('"')
        return await self._send(lambda: self._calls.put_if(name, data, tag))

    async def _probe(self) -> None:
        """Tries every kind of condition on an empty object, before the bucket is given any content."""
        async with self._probing:
            if self._is_probed:
                return
            name = f"probes/{secrets.token_hex(8)}"
            tag = await self._put_empty(name)
            self._strips_quotes = False
            self._strips_quotes = not await self._accepts(name, tag)
            problem = ""
            if self._strips_quotes and not await self._accepts(name, tag):
                problem = "refuses a conditional write whose condition holds"
            elif await self._accepts(name, None) or await self._accepts(name, _FALSE_TAG):
                problem = "ignores conditional writes, so an erased key could be put back"
            absent = f"{name}-absent"
            self._matches_absent = await self._accepts(absent, tag)
            await self.delete([name, absent])
            if problem:
                raise ArchiveError(f"{self.place} {problem}")
            self._is_probed = True

    async def _accepts(self, name: str, tag: str | None) -> bool:
        """MinIO closes the connection after it has refused a write, and the next one may already be on it."""
        for _ in range(TRIES - 1):
            with contextlib.suppress(ArchiveError):
                return await self._write(name, b"", tag) is not None
        return await self._write(name, b"", tag) is not None

    @contextlib.contextmanager
    def _translated(self) -> Iterator[None]:
        try:
            yield
        except (BaseError, OSError, ValueError, ParseError) as error:
            kind = Full if _FULL.search(str(error)) else ArchiveError
            # After its message a refusal may quote the session's token, so the cause stays out of tracebacks too.
            text, is_refusal, _ = str(error).partition("</Message>")
            reason = " ".join(text.split()) if is_refusal else text.partition("\n")[0]
            raise kind(f"cannot use {self.place}: {reason}") from None


def _is_tombstone(name: str, size: int) -> bool:
    return not size and bool(OWN_NAME.fullmatch(name))
