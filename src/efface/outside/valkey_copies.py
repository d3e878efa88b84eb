"""Finds what else holds the entries of a Valkey server: replicas that are behind, and a search module's indexes."""

import math
import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import valkey

from efface.api.outside import OtherCopy

REPLICAS = b"efface:replicas"  # the most that have been connected at once
ASK_S = 1.0  # for one replica's answer
CATCH_UP_S = 5.0  # after which a replica is named as lagging
WALK_REST_S = 10.0  # between two polls that ask the replicas too
_LOOK_S = 0.05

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

    They are counted and not listed, since a replica may come back under another address. A server lists only its own
    replicas, so each is asked for its own in turn.
    """

    def __init__(self, db: Any) -> None:
        self._db, self._most, self._walk_at_s = db, 0, -math.inf

    def watch(self) -> None:
        """Notes how many are there."""
        about = self._db.info("replication")
        if time.monotonic() < self._walk_at_s:
            self._raise_count(len(_replicas_in(about)))
        else:
            self._raise_count(len(self._walk(about)))
            self._walk_at_s = time.monotonic() + WALK_REST_S

    def behind(self) -> Iterator[OtherCopy]:
        """Those that may lack what the primary has now. It waits a while for those that answer."""
        about, deadline_s = self._db.info("replication"), time.monotonic() + CATCH_UP_S
        history, offset = about["master_replid"], about["master_repl_offset"]
        while True:
            found = self._walk(about)
            lags = any(its and (its["master_replid"] != history or its["master_repl_offset"] < offset) for its in found)
            if not lags or time.monotonic() > deadline_s:
                break
            time.sleep(_LOOK_S)
            history = (about := self._db.info("replication"))["master_replid"]
        self._raise_count(len(found))
        # A server keeps a backlog for an hour after its last replica has left, which no purger may have seen.
        if max(self._most, about["repl_backlog_active"]) > len(found):
            yield OtherCopy("disconnected replica")
        if lags:
            yield OtherCopy("lagging replica")
        if None in found:
            yield OtherCopy("unlisted replicas")

    def _raise_count(self, present: int) -> None:
        self._most = max(self._most, present)
        with suppress(valkey.exceptions.NoPermissionError):  # the user may be kept to the keys of one prefix
            self._most = self._db.eval(_RAISE_COUNT, 1, REPLICAS, present)

    def _walk(self, primary: Mapping[str, Any]) -> list[Any]:
        """What each replica below the primary says of itself, or None if it cannot be asked."""
        found, waiting = dict[tuple[str, int], Any](), _replicas_in(primary)
        while waiting:
            if (address := waiting.pop()) not in found:
                about = found[address] = self._ask(*address)
                if about and about["master_replid"] == primary["master_replid"]:
                    waiting += _replicas_in(about)
        return list(found.values())

    def _ask(self, host: str, port: int) -> Any:
        """It uses the primary's TLS settings but no password, since a replica may announce anyone's address."""
        own = self._db.connection_pool
        settings = own.connection_kwargs | {"host": host, "port": port, "username": None, "password": None}
        settings |= {"socket_timeout": ASK_S, "socket_connect_timeout": ASK_S}
        kind = valkey.Connection if settings.pop("path", None) else own.connection_class
        pool = valkey.ConnectionPool(connection_class=kind, **settings)
        with suppress(valkey.ValkeyError), valkey.Valkey.from_pool(pool) as replica:
            return replica.info("replication")
        return None


def _replicas_in(about: Mapping[str, Any]) -> list[tuple[str, int]]:
    """A tool that only fetches a snapshot has no port."""
    listed = (about[f"slave{at}"] for at in range(about["connected_slaves"]))
    return [(str(replica["ip"]), replica["port"]) for replica in listed if replica["port"]]


def search_indexes(db: Any, prefix: str) -> Iterator[OtherCopy]:
    """Those over entries with this prefix. A module drops a deleted entry's terms and vectors only in its own time."""
    if not any(module["name"] in ("search", "ft") for module in db.info("modules").get("modules", ())):
        return
    try:
        for number, name in enumerate(sorted(db.execute_command("FT._LIST")), 1):
            definition = _as_map(_as_map(db.execute_command("FT.INFO", name)).get(b"index_definition", []))
            own = prefix.encode()
            if any(own.startswith(its) or its.startswith(own) for its in definition.get(b"prefixes") or [b""]):
                yield OtherCopy("search index", name.decode(errors="replace"), number)
    except valkey.ResponseError:
        yield OtherCopy("unlisted search indexes")


def _as_map(reply: Any) -> Mapping[bytes, Any]:
    """RESP2 has a map as a list of its keys and values."""
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=False))
