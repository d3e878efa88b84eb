"""The id of a nightly summary. It holds the numbers of the shard that made it and of its first record."""

import re

NIGHTLY = "nightly/"
_NIGHTLY_ID = re.compile(NIGHTLY + "([0-9]{1,5})/[0-9]+")


def nightly_id(shard: int, first_record: int) -> str:
    return f"{NIGHTLY}{shard}/{first_record}"


def shard_in(artifact_id: str) -> int | None:
    named = _NIGHTLY_ID.fullmatch(artifact_id)
    return int(named[1]) if named else None


def is_nightly(artifact_id: str) -> bool:
    return shard_in(artifact_id) is not None
