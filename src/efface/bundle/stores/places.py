"""Turns the settings `snapshot_dir`, `bundle_path` and `bundle_mirrors` into object stores."""

import os
import re
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import NoReturn, cast

from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ArchiveError, ObjectStore


def is_bucket(place: str) -> bool:
    return place.startswith("s3://")


class _Unusable:
    """A bucket that this process lacks the settings for. It is away, like any other place that cannot be reached."""

    def __init__(self, place: str, reason: str) -> None:
        self.place, self._reason = place, reason

    def peek(self, name: str, size: int) -> None:
        return None

    def __getattr__(self, name: str) -> Callable[..., Awaitable[NoReturn]]:
        async def fail(*_: object) -> NoReturn:
            raise ArchiveError(self._reason)

        return fail


def open_store(place: str) -> ObjectStore:
    """It never fails. A store does when it is used, where each caller is ready for an outage."""
    if not is_bucket(place):
        return FolderStore(Path(place))
    from efface.bundle.stores.s3 import BucketStore  # a large library, which most clusters never need in memory

    try:
        return BucketStore(place, environment_for(place, os.environ))
    except ArchiveError as failure:
        return cast(ObjectStore, _Unusable(place, str(failure)))


def environment_for(place: str, environment: Mapping[str, str]) -> dict[str, str]:
    """`AWS_ENDPOINT_URL__MY_BUCKET` holds for `my-bucket` alone, so that a mirror can lie with another provider.

    A bucket with an endpoint of its own is given none of the general settings, so no key goes to the wrong server.
    A source of credentials of its own wins over every general one.
    """
    from efface.bundle.stores.credentials import SOURCES

    suffix = "__" + re.sub(r"[.-]", "_", place.removeprefix("s3://").partition("/")[0]).upper()
    own = {name.removesuffix(suffix): value for name, value in environment.items() if name.endswith(suffix)}
    is_apart = "AWS_ENDPOINT_URL" in own
    if is_apart and (shared := sorted({"AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN"} & environment.keys())):
        raise ArchiveError(f"the S3 library would use {shared[0]} for {place} too. End its name with its bucket's")
    hidden = ("AWS_",) if is_apart else SOURCES if any(map(own.get, SOURCES)) else ()
    return {name: value for name, value in environment.items() if not name.startswith(hidden)} | own
