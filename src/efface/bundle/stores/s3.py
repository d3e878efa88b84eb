"""An object store in an S3-compatible bucket. Conditional writes shut out earlier writers.

The endpoint and credentials are only ever the ones given: no metadata service or default host is tried.

A condition does not stop a write that arrives after its object was deleted: "absent" holds again, and MinIO takes any
tag then. So a file that is buried leaves a tombstone, an empty object that is neither listed nor read.
"""

import asyncio
import contextlib
import re
import secrets
import time
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta

from obstore.exceptions import AlreadyExistsError, BaseError, PreconditionError
from obstore.store import S3Store

from efface.bundle.stores.objects import ANCHOR, OWN_NAME, ArchiveError, Conflict, Full, Identity, Stored, Times
from efface.bundle.stores.versions import Bucket

TRIES = 4
PAUSE_S = 0.05  # doubles with each try
PARALLEL_WRITES = 16
ANCHOR_LASTS_S = 10.0  # so that few writes of the tail wait for a second request
TOMBSTONE_LIFE = timedelta(days=1)  # far beyond the 15 minutes for which S3 accepts a request's signature

_REQUIRED = ("AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_FULL = re.compile("QuotaExceeded|StorageFull|Insufficient ?Storage")  # in a server's refusal
_FALSE_TAG = f'"{0:032}"'


class BucketStore:
    def __init__(self, url: str, environment: Mapping[str, str]) -> None:
        self.place = url
        # The library reads the first by itself and lets it win, so it is the one to check.
        endpoint = environment.get("AWS_ENDPOINT_URL_S3") or environment.get("AWS_ENDPOINT_URL", "")
        if missing := [name for name in _REQUIRED if not {**environment, "AWS_ENDPOINT_URL": endpoint}.get(name)]:
            raise ArchiveError(f"{url} needs {', '.join(missing)} in the environment")
        if not re.fullmatch(r"https?://[A-Za-z0-9.:\[\]_-]+(/[A-Za-z0-9./_-]*)?", endpoint):
            raise ArchiveError("AWS_ENDPOINT_URL and AWS_ENDPOINT_URL_S3 must be a URL such as https://HOST:PORT")
        name, _, prefix = url.removeprefix("s3://").partition("/")
        self._prefix = prefix.strip("/")
        self._bucket = bucket = Bucket(
            endpoint,
            name,
            environment.get("AWS_REGION") or "us-east-1",
            environment["AWS_ACCESS_KEY_ID"],
            environment["AWS_SECRET_ACCESS_KEY"],
            environment.get("AWS_SESSION_TOKEN", ""),
        )
        with self._translated():
            self._s3 = S3Store(
                name,
                prefix=self._prefix or None,
                endpoint=endpoint,
                access_key_id=bucket.access_key,
                secret_access_key=bucket.secret_key,
                region=bucket.region,
                client_options={"allow_http": endpoint.startswith("http://"), "timeout": timedelta(seconds=120)},
                retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=30)},
            )
        self._expired: set[str] = set()  # tombstones, which the next burial deletes
        self._probing = asyncio.Lock()
        self._is_probed = False
        self._anchored_ns, self._anchor_seen_s = 0, 0.0
        self._strips_quotes = False  # some servers refuse a tag in the quotes that they gave it
        self._matches_absent = False  # MinIO takes any tag for an object that does not exist

    async def identity(self) -> Identity:
        if not self._anchored_ns or time.monotonic() > self._anchor_seen_s + ANCHOR_LASTS_S:
            self._anchored_ns, self._anchor_seen_s = (await self.times(ANCHOR)).modified_ns, time.monotonic()
        return Identity(self.place.rstrip("/"), anchored_ns=self._anchored_ns, at_ns=time.time_ns())

    async def times(self, name: str) -> Times:
        with self._translated(), contextlib.suppress(FileNotFoundError):
            return Times(int((await self._s3.head_async(name))["last_modified"].timestamp()) * 10**9)
        return Times()

    async def claim(self) -> None:
        """Tags shut earlier writers out."""
        await self._probe()

    async def claim_part(self, part: str) -> "BucketStore":
        return self

    async def get(self, name: str) -> Stored | None:
        stored = await self._get(name)
        return None if stored and _is_tombstone(name, len(stored.data)) else stored

    async def _get(self, name: str) -> Stored | None:
        with self._translated():
            try:
                result = await self._s3.get_async(name)
            except FileNotFoundError as error:
                if "NoSuchBucket" in str(error):
                    raise ArchiveError(f"cannot use {self.place}: the bucket does not exist") from error
                return None
            tag = result.meta["e_tag"] or ""
            return Stored(bytes(await result.bytes_async()), tag)

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        with self._translated():
            return bytes(await self._s3.get_range_async(name, start=start, end=end))

    async def put(self, name: str, data: bytes) -> None:
        await self.swap(name, data, None)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        return await self.swap(name, data, tag)

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        await self._probe()
        if tag is not None and self._matches_absent and not await self._exists(name):
            raise Conflict(self.place)
        return await self._swap(name, data, tag)

    async def names(self, folder: str) -> list[str]:
        with self._translated():
            listed = await self._s3.list(folder).collect_async()
        names, oldest = [], datetime.now(UTC) - TOMBSTONE_LIFE
        for found in listed:
            if not _is_tombstone(found["path"], found["size"]):
                names.append(found["path"])
            elif found["last_modified"] < oldest:
                self._expired.add(found["path"])
        return names

    async def delete(self, names: list[str]) -> None:
        if names:
            with self._translated():
                await self._s3.delete_async(names)

    async def bury(self, names: list[str]) -> None:
        expired, self._expired = self._expired, set()
        await self.delete(sorted(expired))
        try:
            await self._leave_tombstones(names)
        except Full:
            await self.delete(names)
            with contextlib.suppress(Full):  # or no erasure would complete in a full bucket
                await self._leave_tombstones(names)

    async def _leave_tombstones(self, names: list[str]) -> None:
        with self._translated():
            for at in range(0, len(names), PARALLEL_WRITES):
                await asyncio.gather(*(self._s3.put_async(name, b"") for name in names[at : at + PARALLEL_WRITES]))

    async def discard(self, names: list[str]) -> None:
        await self.delete(names)

    async def require_room(self, size: int) -> None:
        """A bucket does not tell how much room it has."""

    async def require_no_history(self, prefix: str) -> None:
        """Suspending versioning keeps the versions that there are, so then they are listed."""
        problem = f"{self.place} keeps old versions of objects, which would outlive an erasure"
        if (versioning := await self._bucket.versioning()) == "Enabled":
            raise ArchiveError(f"{problem}: suspend its versioning, and delete them")
        if versioning and (old := await self._bucket.old_version(f"{self._prefix}/{prefix}".lstrip("/"))):
            raise ArchiveError(f"{problem}: delete those of {old}")

    async def _swap(self, name: str, data: bytes, tag: str | None) -> str:
        """A write that failed may have landed, and so may one whose repeat was refused: only the object can tell."""
        failure = ArchiveError(f"{self.place} refuses a conditional write whose condition holds")
        for tried in range(TRIES):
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
        with self._translated(), contextlib.suppress(AlreadyExistsError, PreconditionError, FileNotFoundError):
            result = await self._s3.put_async(name, data, mode="create" if tag is None else {"e_tag": tag})
            return result["e_tag"] or ""
        return None

    async def _exists(self, name: str) -> bool:
        with self._translated(), contextlib.suppress(FileNotFoundError):
            return bool(await self._s3.head_async(name))
        return False

    async def _probe(self) -> None:
        """Tries every kind of condition on an empty object, before the bucket is given any content."""
        async with self._probing:
            if self._is_probed:
                return
            name = f"probes/{secrets.token_hex(8)}"
            with self._translated():
                tag = (await self._s3.put_async(name, b""))["e_tag"] or ""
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
        except (BaseError, OSError, ValueError) as error:
            kind = Full if _FULL.search(str(error)) else ArchiveError
            raise kind(f"cannot use {self.place}: {str(error).splitlines()[0]}") from error


def _is_tombstone(name: str, size: int) -> bool:
    return not size and bool(OWN_NAME.fullmatch(name))
