"""Finds what else holds the entries of a Valkey server: replicas that are away, and the indexes of a search module."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import valkey

from efface.api.outside import OtherCopy

REPLICAS = b"efface:replicas"  # the most that have been connected at once

# A full server lets a script go on once it has begun with a removal.
_RAISE_COUNT = """
local known = tonumber(redis.call('GET', KEYS[1])) or 0
if known >= tonumber(ARGV[1]) then return known end
redis.call('DEL', KEYS[1])
redis.call('SET', KEYS[1], ARGV[1])
return tonumber(ARGV[1])
"""


class Replicas:
    """One that has lost its link still answers reads, and its primary forgets it.

    They are counted and not listed, since a replica may come back under another address.
    """

    def __init__(self, db: Any) -> None:
        self._db, self._most = db, 0

    def count_absent(self) -> int:
        """It also notes those that are there. A tool that only fetches a snapshot has no port."""
        about = self._db.info("replication")
        listed = (about[f"slave{at}"] for at in range(about["connected_slaves"]))
        present = sum(bool(replica["port"]) for replica in listed)
        self._most = max(self._most, present)
        with suppress(valkey.exceptions.NoPermissionError):  # the user may be kept to the keys of one prefix
            self._most = self._db.eval(_RAISE_COUNT, 1, REPLICAS, present)
        # A server keeps a backlog for an hour after its last replica has left, which no purger may have seen.
        return int(max(self._most, about["repl_backlog_active"]) - present)


def search_indexes(db: Any, prefix: str) -> Iterator[OtherCopy]:
    """Those over entries with this prefix. A module drops a deleted entry's terms and vectors only in its own time."""
    if not any(module["name"] in ("search", "ft") for module in db.info("modules").get("modules", ())):
        return
    try:
        for name in sorted(db.execute_command("FT._LIST")):
            definition = _as_map(_as_map(db.execute_command("FT.INFO", name)).get(b"index_definition", []))
            own = prefix.encode()
            if any(own.startswith(its) or its.startswith(own) for its in definition.get(b"prefixes") or [b""]):
                yield OtherCopy("search index", name.decode(errors="replace"))
    except valkey.ResponseError:
        yield OtherCopy("unlisted search indexes")


def _as_map(reply: Any) -> Mapping[bytes, Any]:
    """RESP2 has a map as a list of its keys and values."""
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=False))
