"""An object store in an S3-compatible bucket. Conditional writes shut out earlier writers.

The endpoint and credentials are only ever the ones given: no metadata service or default host is tried.
"""

import contextlib
import re
from collections.abc import Iterator, Mapping
from datetime import timedelta
from typing import TYPE_CHECKING

from obstore.exceptions import AlreadyExistsError, BaseError, PreconditionError
from obstore.store import S3Store

from efface.bundle.stores.objects import ArchiveError, Stored, TakenOver

if TYPE_CHECKING:
    from obstore import PutMode

_REQUIRED = ("AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_PROBE = "probe"
_FALSE_CONDITIONS: "tuple[PutMode, ...]" = ("create", {"e_tag": f'"{0:032}"'})


class BucketStore:
    def __init__(self, url: str, environment: Mapping[str, str]) -> None:
        self.place = url
        if missing := [name for name in _REQUIRED if not environment.get(name)]:
            raise ArchiveError(f"{url} needs {', '.join(missing)} in the environment")
        # The library reads the first by itself and lets it win, so it is the one to check.
        endpoint = environment.get("AWS_ENDPOINT_URL_S3") or environment["AWS_ENDPOINT_URL"]
        if not re.fullmatch(r"https?://[A-Za-z0-9.:\[\]_-]+(/[A-Za-z0-9./_-]*)?", endpoint):
            raise ArchiveError("AWS_ENDPOINT_URL and AWS_ENDPOINT_URL_S3 must be a URL such as https://HOST:PORT")
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        with self._translated():
            self._s3 = S3Store(
                bucket,
                prefix=prefix.strip("/") or None,
                endpoint=endpoint,
                access_key_id=environment["AWS_ACCESS_KEY_ID"],
                secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
                region=environment.get("AWS_REGION") or "us-east-1",
                client_options={"allow_http": endpoint.startswith("http://"), "timeout": timedelta(seconds=120)},
                retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=30)},
            )

    async def claim(self) -> None:
        """Tags shut earlier writers out. This tries the bucket on an empty object, before it is given any content."""
        with self._translated():
            self._refuse_versions((await self._s3.put_async(_PROBE, b""))["version"])
            for false_condition in _FALSE_CONDITIONS:
                with contextlib.suppress(AlreadyExistsError, PreconditionError):
                    await self._s3.put_async(_PROBE, b"", mode=false_condition)
                    raise ArchiveError(f"{self.place} ignores conditional writes, so an erased key could be put back")

    async def claim_part(self, part: str) -> "BucketStore":
        return self

    async def get(self, name: str) -> Stored | None:
        with self._translated():
            try:
                result = await self._s3.get_async(name)
            except FileNotFoundError:
                return None
            tag = result.meta["e_tag"] or ""
            return Stored(bytes(await result.bytes_async()), tag)

    async def get_range(self, name: str, start: int, end: int) -> bytes:
        with self._translated():
            return bytes(await self._s3.get_range_async(name, start=start, end=end))

    async def put(self, name: str, data: bytes) -> None:
        await self.replace(name, data, None)

    async def replace(self, name: str, data: bytes, tag: str | None) -> str:
        with self._translated():
            result = await self._s3.put_async(name, data, mode="create" if tag is None else {"e_tag": tag})
        self._refuse_versions(result["version"])
        return result["e_tag"] or ""

    async def names(self, folder: str) -> list[str]:
        with self._translated():
            return [found["path"] for found in await self._s3.list(folder).collect_async()]

    async def delete(self, names: list[str]) -> None:
        if names:
            with self._translated():
                await self._s3.delete_async(names)

    def _refuse_versions(self, version: str | None) -> None:
        if version not in (None, "null"):
            raise ArchiveError(f"{self.place} keeps old versions of objects, which would outlive an erasure")

    @contextlib.contextmanager
    def _translated(self) -> Iterator[None]:
        try:
            yield
        except (AlreadyExistsError, PreconditionError) as error:
            raise TakenOver(self.place) from error
        except (BaseError, OSError, ValueError) as error:
            raise ArchiveError(f"cannot use {self.place}: {str(error).splitlines()[0]}") from error
