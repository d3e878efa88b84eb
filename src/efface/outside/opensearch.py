"""An index of OpenSearch, or all those behind an alias. It needs the extra `opensearch`.

Pages go shard by shard in the order of `_seq_no`, which needs no search context that could expire, and no field data.
A document that is written meanwhile moves to the end of its shard, and so is never passed over.
"""

import json
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
from opensearchpy import AuthorizationException, OpenSearch, OpenSearchException

from efface.outside.store import Fields, Page, Row, RowError, Store, StoreError, failing_as

PAGE_ROWS = 2000
LABELS_A_CALL = 100  # since each carries its whole document
LABEL_S = 10.0  # from reading a document to writing it back; well below the 60 s for which a deletion's version is kept
TIMEOUT_S = 60

_failing = failing_as("OpenSearch", OpenSearchException)

_ID_TYPES = "keyword", "text", "match_only_text", "wildcard", "ip", "byte", "short", "integer", "long", "unsigned_long"
_LIST_TYPES = "object", "nested", "flat_object"


class _Fetched(msgspec.Struct):
    seq_no: int | None = msgspec.field(default=None, name="_seq_no")
    primary_term: int | None = msgspec.field(default=None, name="_primary_term")
    version: int = msgspec.field(default=0, name="_version")
    source: msgspec.Raw = msgspec.field(default=msgspec.Raw(), name="_source")


class _AllFetched(msgspec.Struct):
    docs: list[_Fetched]


class OpenSearchIndex(Store):
    """Fields are read from `_source`, and a dot leads into an object. `options` go to the client library."""

    threads = 8

    def __init__(self, url: str, index: str, fields: Fields, **options: Any) -> None:
        self.fields, self._index, self._names = fields, index, [*fields.lineage, fields.keys]
        with failing_as("OpenSearch", ValueError):
            self._connect = partial(OpenSearch, url, timeout=options.pop("timeout", TIMEOUT_S), **options)
            self._db = self._connect()
        self.address = repr([*map(self._db.transport.hosts[0].get, ("host", "port", "url_prefix")), index])

    @_failing
    def check(self) -> None:
        """A new index with dynamic mappings has no fields yet, so one index that has a field is enough."""
        self._shards(indexes := self._indexes())
        known = {name for about in indexes.values() for name, _ in _mapped(about["mappings"])}
        if missing := [name for name in self.fields.lineage if name not in known]:
            raise StoreError(f"OpenSearch: the index {self._index} has no field {missing[0]!r}")

    @_failing
    def prepare(self) -> None:
        self.check()
        self._map_keys(self._indexes())

    def _map_keys(self, indexes: dict[str, Any]) -> None:
        for index, about in indexes.items():
            if self.fields.keys not in dict(_mapped(about["mappings"])):
                self._db.indices.put_mapping(index=index, body={"properties": {self.fields.keys: {"type": "keyword"}}})

    def _indexes(self) -> dict[str, Any]:
        """Each one's mappings and settings, once they are known to be safe."""
        params = {"expand_wildcards": "open,closed", "flat_settings": "true"}
        indexes: dict[str, Any] = self._db.indices.get(index=self._index, params=params)
        if not indexes:
            raise StoreError(f"OpenSearch: there is no index {self._index!r}")
        for index, about in indexes.items():
            if objection := next(_objections(self.fields, about["mappings"], about["settings"]), None):
                raise StoreError(f"OpenSearch: in the index {index}, {objection}")
        return indexes

    def _shards(self, indexes: dict[str, Any]) -> list[tuple[str, int]]:
        found = self._db.search_shards(index=self._index)
        if any("filter" in about for about in found["indices"].values()):
            raise StoreError(
                f"OpenSearch: the alias {self._index} has a filter, which does not bind changes to its documents;"
                " name the index itself, with the --tenant-field that tells its tenants apart"
            )
        if closed := sorted(indexes.keys() - found["indices"].keys()):
            raise StoreError(f"OpenSearch: the index {closed[0]} is closed; open or delete it")
        return sorted((first["index"], first["shard"]) for first, *_ in found["shards"])

    @_failing
    def page(self, cursor: str | None) -> Page:
        """The cursor lists the shards that are left, and ends with the `_seq_no` at which the first goes on."""
        shards, start = json.loads(cursor) if cursor else (self._begin(), 0)
        index, shard = shards[0]
        body = {
            "query": {"range": {"_seq_no": {"gte": start}}},
            "sort": ["_seq_no"],
            "size": PAGE_ROWS,
            "_source": self._names,
            "seq_no_primary_term": True,
            "track_total_hits": False,
        }
        params = {
            "preference": f"_shards:{shard}|_primary",
            "allow_partial_search_results": "false",
            "search_pipeline": "_none",
        }
        hits = _whole(self._db.search(index=index, body=body, params=params))["hits"]["hits"]
        following = shards[1:], 0
        if len(hits) == PAGE_ROWS:  # after a shrink, a document of each former shard has the same number
            following = shards, hits[-1]["_seq_no"]
            hits = [hit for hit in hits if hit["_seq_no"] < following[1]]
        return Page(list(map(self._row, hits)), json.dumps(following) if following[0] else None)

    def _begin(self) -> list[tuple[str, int]]:
        """Makes every write so far visible to searches, and lists the shards."""
        shards = self._shards(indexes := self._indexes())
        with suppress(AuthorizationException):  # an index that is read-only objects to each of its labels too
            self._map_keys(indexes)
        _whole(self._db.indices.refresh(index=self._index))
        return shards

    def _row(self, hit: Mapping[str, Any]) -> Row:
        place = {"_index": hit["_index"], "_id": hit["_id"]} | (
            {"routing": hit["_routing"]} if "_routing" in hit else {}
        )
        version = {"if_seq_no": hit["_seq_no"], "if_primary_term": hit["_primary_term"]}
        values = {name: _value_at(hit["_source"], name) for name in self._names}
        return self.fields.row("/".join(place.values()), (place, version), values)

    @_failing
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        asked = [row.stamp[0] | {"_source": self._names} for row in rows]
        found = self._db.mget(body={"docs": asked}, params={"preference": "_primary"})["docs"]
        _require_no_error(found)
        return [self._row(each) for each in found if each["found"]]

    @_failing
    def label(self, rows: Sequence[Row]) -> int:
        return sum(self._label(rows[at : at + LABELS_A_CALL]) for at in range(0, len(rows), LABELS_A_CALL))

    def _label(self, rows: Sequence[Row]) -> int:
        """Writes each document back at the version that it has, since the application may be the one that counts those.

        A data stream takes no such write, and has no such versions.
        """
        began_s, asked = time.monotonic(), msgspec.json.encode({"docs": [row.stamp[0] for row in rows]})
        # Past the client's own decoding, which would respell the documents' numbers.
        reply = self._db.transport.get_connection().perform_request("POST", "/_mget", {"preference": "_primary"}, asked)
        actions, lines = list[dict[str, Any]](), list[Any]()
        for row, now in zip(rows, msgspec.json.decode(reply[2], type=_AllFetched).docs, strict=True):
            place, version = row.stamp
            if (now.seq_no, now.primary_term) == (version["if_seq_no"], version["if_primary_term"]):
                is_in_stream = place["_index"].startswith(".ds-")
                actions.append(
                    place | (version if is_in_stream else {"version": now.version, "version_type": "external_gte"})
                )
                source = msgspec.json.format(_with_value(now.source, self.fields.keys, row.keys), indent=-1)
                lines += {"index": actions[-1] | {"pipeline": "_none"}}, source.decode()
        if not actions or time.monotonic() > began_s + LABEL_S:
            return 0
        results = self._bulk(lines)
        # A deletion with `external_gte` may have kept the version too.
        if revived := [action for action, result in zip(actions, results, strict=True) if result["status"] == 201]:
            _changed(self._bulk([{"delete": action} for action in revived]))
        return _changed(results)

    @_failing
    def delete(self, rows: Sequence[Row]) -> int:
        return _changed(self._bulk([{"delete": row.stamp[0] | row.stamp[1]} for row in rows]))

    def _bulk(self, lines: list[Any]) -> list[dict[str, Any]]:
        return [result for item in self._db.bulk(body=lines)["items"] for result in item.values()]

    @_failing
    def settle(self) -> None:
        settings = (about["settings"] for about in self._indexes().values())
        if any(each.get("index.translog.durability", "request").lower() != "request" for each in settings):
            _whole(self._db.indices.flush(index=self._index))
        _whole(self._db.indices.refresh(index=self._index))

    @_failing
    def epoch(self) -> str:
        """A restore over an index gives it another history."""
        settings = (about["settings"] for about in self._indexes().values())
        return " ".join(sorted(each["index.uuid"] + each.get("index.history.uuid", "") for each in settings))

    def reconnect(self) -> None:
        self._db.close()
        self._db = self._connect()

    @_failing
    def ignores_case(self) -> bool:
        mapped = (dict(_mapped(about["mappings"])) for about in self._indexes().values())
        return any("normalizer" in each.get(self.fields.tenant_field or "", ()) for each in mapped)

    def _meta(self) -> tuple[str, dict[str, Any]]:
        """Of the last index, which is the least likely to be read-only."""
        index, found = max(self._indexes().items())
        return index, found["mappings"].get("_meta", {})

    @_failing
    def load_note(self) -> str | None:
        return self._meta()[1].get("efface")

    @_failing
    def save_note(self, note: str) -> None:
        index, meta = self._meta()
        self._db.indices.put_mapping(index=index, body={"_meta": meta | {"efface": note}})

    def close(self) -> None:
        self._db.close()


def _mapped(mapping: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, dict[str, Any]]]:
    """Every field by its path. Those that have no place of their own in `_source` get a type that says so."""
    for name, field in mapping.get("properties", {}).items():
        yield prefix + name, {"type": "object"} | field
        yield from _mapped(field, f"{prefix}{name}.")
    for section, kind in ("fields", "multi-field"), ("derived", "derived"):
        yield from ((prefix + name, {"type": kind}) for name in mapping.get(section, {}))


def _objections(fields: Fields, mappings: dict[str, Any], settings: dict[str, Any]) -> Iterator[str]:
    """Why a document might be misread, or damaged by being written back with its keys."""
    source, mapped = mappings.get("_source", {}), dict(_mapped(mappings))
    is_partial = source.get("includes") or source.get("excludes") or not source.get("enabled", True)
    if is_partial or settings.get("index.derived_source.enabled") == "true":
        yield "`_source` is not the whole document, so storing its keys would lose the rest; reindex with a whole one"
    if settings.get("index.final_pipeline", "_none") != "_none":
        yield "`index.final_pipeline` would change each document that gets its keys; make it the default pipeline"
    copied = {
        target: name
        for name, field in mapped.items()
        if name not in fields.lineage
        for target in field.get("copy_to", ())
    }
    for name in filter(mapped.__contains__, [*fields.lineage, fields.keys]):
        known = (
            _LIST_TYPES if name == fields.sources else (*_ID_TYPES, "date") if name == fields.revision else _ID_TYPES
        )
        if (kind := mapped[name]["type"]) not in known:
            yield f"{name!r} is of the kind `{kind}`; name a field of `_source` whose type is one of {', '.join(known)}"
        if name in copied:
            yield f"{name!r} is filled by `copy_to`, which `_source` does not show; name {copied[name]!r} as well"


def _changed(results: list[dict[str, Any]]) -> int:
    """A document that has gone or changed is no failure. One that is malformed or blocked is that row's."""
    _require_no_error([result for result in results if result["status"] not in (400, 403, 404, 409)])
    _require_no_error([result for result in results if result["status"] in (400, 403)], RowError)
    return sum(result["status"] == 200 for result in results)


def _whole(reply: dict[str, Any]) -> dict[str, Any]:
    if reply["_shards"]["failed"] or not reply["_shards"]["successful"] or reply.get("timed_out"):
        raise StoreError("OpenSearch: a shard did not answer")
    return reply


def _require_no_error(results: list[dict[str, Any]], failure: type[StoreError] = StoreError) -> None:
    if error := next((result["error"] for result in results if "error" in result), None):
        raise failure(f"OpenSearch: {error['type']}: {error['reason']}")


def _value_at(source: Any, path: str) -> Any:
    """As OpenSearch reads a path: through objects and lists of objects, whose own names may hold dots."""
    if isinstance(source, list):
        found = [_value_at(each, path) for each in source]
    elif isinstance(source, dict):
        inner = (
            _value_at(value, path[len(name) + 1 :]) for name, value in source.items() if path.startswith(f"{name}.")
        )
        if len(found := [each for each in (source.get(path), *inner) if each is not None]) < 2:
            return found[0] if found else None
    else:
        return None
    return [value for each in found for value in (each if isinstance(each, list) else [each])]


def _with_value(source: msgspec.Raw | bytes, path: str, value: Any) -> bytes:
    """A JSON object with this value at the path, and all others spelled as they were."""
    members, (name, _, rest) = msgspec.json.decode(source, type=dict[str, msgspec.Raw]), path.partition(".")
    if rest and path not in members and (inner := bytes(members.get(name, b"{}"))).startswith(b"{"):
        return msgspec.json.encode(members | {name: msgspec.Raw(_with_value(inner, rest, value))})
    return msgspec.json.encode(members | {path: value})
