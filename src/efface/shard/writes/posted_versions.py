"""The versions that a post's parent records had. No worker may replace its text for an edit that came before it."""

import zlib
from collections.abc import Container

import numpy as np

from efface.engine.heads import keys_in
from efface.engine.lineage.encoding import Numbers
from efface.engine.slice import Slice
from efface.shard.writes.updates import edit_in


def packed(records: list[bytes], versions: Numbers) -> bytes:
    """In the order of the keys, which neither a move nor a restore changes."""
    return zlib.compress(versions[keys_in(b"".join(records)).argsort()].astype("<u8").tobytes(), 1)


def unpacked(records: list[bytes], posted_over: bytes) -> dict[bytes, int] | None:
    """None if the artifact has no such versions, or has lost a parent since."""
    versions = np.frombuffer(zlib.decompress(posted_over), "<u8").tolist() if posted_over else None
    return (
        None if versions is None or len(versions) != len(records) else dict(zip(sorted(records), versions, strict=True))
    )


def is_edited_since(slice_: Slice, versions: dict[bytes, int], reported: Container[bytes]) -> bool:
    """By an edit of a record that is `reported`, or by a loss. Any other edit has a report of its own."""

    def is_edited(record: bytes, read: int) -> bool:
        edit = edit_in(slice_.stored(record))
        return edit.rewritten > read and read not in range(*edit.same_text)

    pairs = zip(versions.items(), slice_.catalog.living(versions)[0].tolist(), strict=True)
    return any(now < read or (now > read and key in reported and is_edited(key, read)) for (key, read), now in pairs)
