"""Turns the settings `snapshot_dir` and `bundle_path` into object stores."""

import os
from pathlib import Path

from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ObjectStore


def open_store(place: str) -> ObjectStore:
    if not place.startswith("s3://"):
        return FolderStore(Path(place))
    from efface.bundle.stores.s3 import BucketStore  # a large library, which most clusters never need in memory

    return BucketStore(place, os.environ)
