"""Rids OpenSearch's segments of deleted documents, whose terms facets and suggesters still return.

    the shards stop retaining the deletions -> a merge expunges them -> the replicas follow -> earlier readers end

journal/outside_copies.md says why each step is needed.
"""

import logging
import math
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from opensearchpy import OpenSearch, TransportError

from efface.api.outside import OtherCopy
from efface.outside.store import StoreError

log = logging.getLogger(__name__)

PATIENCE_S = 300.0  # for each step. What is left after it is named in the certificates
QUIET_S = 60.0  # the log says nothing of a shorter wait
LOOK_S = 0.5
MERGE_S = 24 * 3600
CHECKPOINT_STEPS = 3  # a replica syncs the deletions, learns the new global checkpoint, and syncs that
_THRESHOLD = "index.merge.policy.expunge_deletes_allowed"  # a merge leaves a segment with a lower share of deletions

_Replica = tuple[str, str, str]  # its index, its shard's number and its node. A primary is one too


def expunge(db: OpenSearch, indexes: dict[str, Any]) -> tuple[list[OtherCopy], float]:
    """Returns whatever can still return a deleted document, and the seconds that the merges took.

    The indexes come with their flat settings.
    """
    left, merging_s = list[OtherCopy](), 0.0
    for batch in batches(sorted(indexes)):
        shards = _Shards(db, {index: indexes[index]["settings"] for index in batch})
        try:
            left += shards.expunge()
        except TransportError as error:
            if not is_withheld(error):
                raise
            log.warning("OpenSearch: deleted documents cannot be merged away: %s", error)
            left += shards.copies("deleted terms in index", batch)
        merging_s += shards.merging_s
    return left, merging_s


def is_withheld(error: TransportError) -> bool:
    """Whether the user's rights or an index's block forbid the request."""
    return error.status_code in (401, 403) or error.error == "cluster_block_exception"


def syncs_later(settings: dict[str, Any]) -> bool:
    """Whether an index acknowledges writes before its translog is on disk."""
    return bool(settings.get("index.translog.durability", "request").lower() != "request")


def batches(indexes: list[str]) -> Iterator[list[str]]:
    """The names of each fit into the 4 KiB of a request's first line."""
    batch = list[str]()
    for index in indexes:
        if len(",".join([*batch, index]).encode()) > 1200:  # a byte may take three there
            yield batch
            batch = []
        batch.append(index)
    yield from [batch] if batch else ()


class _Shards:
    def __init__(self, db: OpenSearch, settings: dict[str, dict[str, Any]]) -> None:
        self._db, self._settings, self._indexes = db, settings, list(settings)
        self.merging_s = 0.0

    def expunge(self) -> Iterator[OtherCopy]:
        placed, left = self._placement(), set[str]()
        self._db.indices.refresh(index=self._indexes)
        marred = {(replica, name) for (replica, name), deleted in self._segments().items() if deleted}
        if indexes := {replica[0] for replica, _ in marred}:
            left = self._merge(indexes)
        left |= self._await_replicas()
        left |= {replica[0] for replica, _ in marred & self._segments().keys()}
        yield from self.copies("deleted terms in index", left)
        yield from self.copies("scroll or point in time of index", self._await_readers())
        followed = {index for (index, _, _), stats in self._stats().items() if _has_follower(stats)}
        yield from self.copies("follower of index", followed)
        if self._placement() != placed:
            raise StoreError("OpenSearch: a shard has moved, perhaps with its deleted documents")

    def copies(self, kind: str, indexes: Iterable[str]) -> list[OtherCopy]:
        return [OtherCopy(kind, index, uuid=self._settings[index]["index.uuid"]) for index in sorted(indexes)]

    def _placement(self) -> set[tuple[str, int, str]]:
        """A replica that is being made gets the files that its primary had when that began."""
        found = [each for shard in self._db.search_shards(index=self._indexes)["shards"] for each in shard]
        if moving := next((each for each in found if each["state"] in ("INITIALIZING", "RELOCATING")), None):
            raise StoreError(f"OpenSearch: a shard of {moving['index']} is being copied to another node")
        return {(each["index"], each["shard"], each["allocation_id"]["id"]) for each in found if each["node"]}

    def _merge(self, indexes: set[str]) -> set[str]:
        """Returns those that it could not clear. A merge that is under way may have begun before the release."""
        blocked = {index for index in indexes if not self._lower_threshold(index)}
        retaining = self._await_release(indexes - blocked)
        if not (ready := indexes - blocked - retaining):
            return indexes
        busy = self._await("earlier merges end", ready, _has_no_merges)
        params = {"only_expunge_deletes": "true", "request_timeout": MERGE_S}
        began_s = time.monotonic()
        _require_all(self._db.indices.forcemerge(index=sorted(ready), params=params))
        self.merging_s = time.monotonic() - began_s
        busy |= self._await("merges end", ready, _has_no_merges)
        _require_all(self._db.indices.flush(index=sorted(ready)))
        _require_all(self._db.indices.refresh(index=sorted(ready)))
        return blocked | retaining | busy

    def _lower_threshold(self, index: str) -> bool:
        settings = self._settings[index]
        if "true" in map(settings.get, ("index.blocks.read_only", "index.blocks.read_only_allow_delete")):
            return False
        if float(settings.get(_THRESHOLD, 10)):
            self._db.indices.put_settings(index=index, body={_THRESHOLD: 0})
        return True

    def _await_release(self, indexes: set[str]) -> set[str]:
        """A shard keeps deleted documents for its replicas' recovery, under leases that it renews every 30 s."""
        last = {
            replica[:2]: stats["seq_no"]["max_seq_no"]
            for replica, stats in self._stats().items()
            if stats["routing"]["primary"]
        }

        def has_released(replica: _Replica, stats: dict[str, Any]) -> bool:
            index, through = replica[0], last.get(replica[:2], math.inf)
            if self._copies_segments(index) and not stats["routing"]["primary"]:
                return True
            if int(stats["commit"]["user_data"].get("min_retained_seq_no", -1)) > through:
                return True
            if all(lease["retaining_seq_no"] > through for lease in stats["retention_leases"]["leases"]):
                self._db.indices.flush(index=index, params={"force": "true"})  # only a commit shows what is retained
            return False

        # A lease follows the global checkpoint. Each of these takes that a step, where an `async` translog would wait.
        for index in [index for index in indexes if syncs_later(self._settings[index])] * CHECKPOINT_STEPS:
            self._db.indices.flush(index=index, params={"force": "true"})
        return self._await("the shards release their deleted documents", indexes, has_released)

    def _copies_segments(self, index: str) -> bool:
        return bool(self._settings[index].get("index.replication.type", "").upper() == "SEGMENT")

    def _await_replicas(self) -> set[str]:
        """Under segment replication. The first copy that a replica ends may have begun before the merge."""
        behind = set[tuple[_Replica, str]]()
        for _ in range(2 * any(map(self._copies_segments, self._indexes))):
            behind = self._outdated_segments()
            for _ in _looks("the replicas get their primaries' segments") if behind else ():
                if not (behind := behind & self._outdated_segments()):
                    break
        return {replica[0] for replica, _ in behind}

    def _outdated_segments(self) -> set[tuple[_Replica, str]]:
        """Those that a replica has and its primary lacks."""
        listed = self._by_replica(self._db.indices.segments(index=self._indexes))
        current = {replica[:2]: _searched(about) for replica, about in listed.items() if about["routing"]["primary"]}
        return {
            (replica, name)
            for replica, about in listed.items()
            if self._copies_segments(replica[0])
            for name in _searched(about).keys() - current.get(replica[:2], {})
        }

    def _await_readers(self) -> set[str]:
        """Points in time may overlap for ever, but the cluster lists them, and later ones see no deleted document."""
        done, earlier = set[_Replica](), None
        for look, _ in enumerate(_looks("scrolls and points in time end")):
            if look:  # one that was being opened at the first look is listed by now
                earlier = self._points_in_time(earlier)
            stats = {replica: its["search"] for replica, its in self._stats().items()}
            for replica, its in stats.items():
                if not its["scroll_current"] and (earlier == set() or not its.get("point_in_time_current")):
                    done.add(replica)
            if stats.keys() <= done:
                break
        return {index for index, _, _ in stats.keys() - done}

    def _points_in_time(self, among: set[str] | None) -> set[str] | None:
        """The ids of those that are still open, in any index. None stands for all that there are."""
        try:
            reply = self._db.get_all_pits()
        except TransportError:  # the user may lack the right, and the statistics still tell when there are none
            return among
        if reply.get("failures"):
            return among
        listed = {each["pit_id"] for each in reply.get("pits", ())}
        return listed if among is None else among & listed

    def _await(self, what: str, indexes: set[str], holds: Callable[[_Replica, dict[str, Any]], bool]) -> set[str]:
        """Until it has held once for each replica of the indexes. Returns the indexes for which it has not."""
        done = set[_Replica]()
        for _ in _looks(what):
            stats = {replica: its for replica, its in self._stats().items() if replica[0] in indexes}
            done |= {replica for replica in stats.keys() - done if holds(replica, stats[replica])}
            if stats.keys() <= done:
                break
        return {index for index, _, _ in stats.keys() - done}

    def _stats(self) -> dict[_Replica, dict[str, Any]]:
        reply = self._db.indices.stats(index=self._indexes, metric="search,merge", params={"level": "shards"})
        return self._by_replica(reply)

    def _segments(self) -> dict[tuple[_Replica, str], int]:
        """Those that searches read, with their numbers of deleted documents."""
        listed = self._by_replica(self._db.indices.segments(index=self._indexes))
        return {(replica, name): n for replica, about in listed.items() for name, n in _searched(about).items()}

    def _by_replica(self, reply: dict[str, Any]) -> dict[_Replica, dict[str, Any]]:
        _require_all(reply)
        return {
            (index, shard, each["routing"]["node"]): each
            for index, about in reply["indices"].items()
            for shard, replicas in about["shards"].items()
            for each in replicas
            if each["routing"]["state"] != "INITIALIZING"
        }


def _looks(what: str) -> Iterator[None]:
    began_s, has_told = time.monotonic(), False
    yield
    while (waited_s := time.monotonic() - began_s) < PATIENCE_S:
        if waited_s > QUIET_S and not has_told:
            has_told = True
            log.warning("OpenSearch: receipts wait, for up to %d s, until %s.", PATIENCE_S, what)
        time.sleep(LOOK_S)
        yield


def _searched(about: dict[str, Any]) -> dict[str, int]:
    return {name: segment["deleted_docs"] for name, segment in about["segments"].items() if segment["search"]}


def _has_no_merges(_: _Replica, stats: dict[str, Any]) -> bool:
    return not stats["merges"]["current"]


def _has_follower(stats: dict[str, Any]) -> bool:
    """An index in another cluster, which holds a lease of its own."""
    return any(lease["source"] != "peer recovery" for lease in stats.get("retention_leases", {}).get("leases", ()))


def _require_all(reply: dict[str, Any]) -> None:
    if reply["_shards"]["failed"] or not reply["_shards"]["successful"]:
        raise StoreError("OpenSearch: a shard did not answer")
