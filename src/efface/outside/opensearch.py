"""An index of OpenSearch, or all those behind an alias. It needs the extra `opensearch`.

Pages go shard by shard in the order of `_seq_no`, which needs no search context that could expire, and no field data.
A document that is written meanwhile moves to the end of its shard, and so is never passed over.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

from opensearchpy import NotFoundError, OpenSearch, OpenSearchException

from efface.outside.store import Fields, Page, Row, Store, StoreError, Wanted, failing_as

PAGE_ROWS = 2000
TERMS_A_CLAUSE = 50_000
TIMEOUT_S = 60

_failing = failing_as("OpenSearch", OpenSearchException)


class OpenSearchIndex(Store):
    """Fields are read from `_source`, and a dot leads into an object. `options` go to the client library."""

    threads = 8

    def __init__(self, url: str, index: str, fields: Fields, **options: Any) -> None:
        self.fields, self._index, self._names = fields, index, [*fields.lineage, fields.keys]
        with failing_as("OpenSearch", ValueError):
            self._db = OpenSearch(url, timeout=options.pop("timeout", TIMEOUT_S), **options)

    @_failing
    def check(self) -> None:
        self._check_mapping(self.fields.lineage)

    @_failing
    def prepare(self) -> None:
        self.check()
        self._db.indices.put_mapping(index=self._index, body={"properties": {self.fields.keys: {"type": "keyword"}}})

    def _check_mapping(self, names: list[str]) -> None:
        """An index that cannot be searched for keys would pass for clean."""
        if not (indexes := self._db.indices.get_field_mapping(index=self._index, fields=names)):
            raise StoreError(f"OpenSearch: there is no index {self._index!r}")
        for index, found in indexes.items():
            if missing := [name for name in names if name not in found["mappings"]]:
                raise StoreError(f"OpenSearch: the index {index} has no field {missing[0]!r}")
            for mapping in found["mappings"].get(self.fields.keys, {}).get("mapping", {}).values():
                if mapping["type"] not in ("keyword", "text") or not mapping.get("index", True):
                    raise StoreError(f"OpenSearch: in {index}, {self.fields.keys!r} must be an indexed keyword")

    @_failing
    def page(self, cursor: str | None, wanted: Wanted | None = None) -> Page:
        """The cursor lists the shards that are left, and ends with the last `_seq_no` that was read in the first."""
        shards, after = json.loads(cursor) if cursor else (self._begin(), -1)
        index, shard = shards[0]
        body = {
            "query": {"bool": {"filter": [{"range": {"_seq_no": {"gt": after}}}, self._query(wanted)]}},
            "sort": ["_seq_no"],
            "size": PAGE_ROWS,
            "_source": self._names,
            "seq_no_primary_term": True,
            "track_total_hits": False,
        }
        params = {"preference": f"_shards:{shard}|_primary", "allow_partial_search_results": "false"}
        try:
            hits = _whole(self._db.search(index=index, body=body, params=params))["hits"]["hits"]
        except NotFoundError:  # an alias has gone over to another index since the pass began
            return Page([], json.dumps((self._begin(), -1)))
        following = (shards, hits[-1]["_seq_no"]) if len(hits) == PAGE_ROWS else (shards[1:], -1)
        return Page(list(map(self._row, hits)), json.dumps(following) if following[0] else None)

    def _begin(self) -> list[tuple[str, int]]:
        """Makes every write so far visible to searches, and lists the shards."""
        self._check_mapping([self.fields.keys])
        _whole(self._db.indices.refresh(index=self._index))
        copies = self._db.search_shards(index=self._index)["shards"]
        return sorted((first["index"], first["shard"]) for first, *_ in copies)

    def _query(self, wanted: Wanted | None) -> dict[str, Any]:
        """A tenant's field may be analysed or unindexed, so its documents are picked from all."""
        if wanted is None or (wanted.tenants and self.fields.tenant in (None, *wanted.tenants)):
            return {"match_all": {}}
        keys = sorted(wanted.keys)
        parts = (keys[at : at + TERMS_A_CLAUSE] for at in range(0, len(keys) + 1, TERMS_A_CLAUSE))
        clauses: list[Any] = [{"terms": {self.fields.keys: part}} for part in parts]
        if wanted.unkeyed != frozenset():
            clauses.append({"bool": {"must_not": {"exists": {"field": self.fields.keys}}}})
        return {"bool": {"should": clauses}}

    def _row(self, hit: Mapping[str, Any]) -> Row:
        if "_source" not in hit:
            raise StoreError(f"OpenSearch: the index {hit['_index']} keeps no _source, so its fields cannot be read")
        place = {"_index": hit["_index"], "_id": hit["_id"]} | (
            {"routing": hit["_routing"]} if "_routing" in hit else {}
        )
        version = {"if_seq_no": hit["_seq_no"], "if_primary_term": hit["_primary_term"]}
        values = {name: _value_at(hit["_source"], name) for name in self._names}
        return self.fields.row(hit["_id"], (place, version), values)

    @_failing
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        asked = [row.stamp[0] | {"_source": self._names} for row in rows]
        found = self._db.mget(body={"docs": asked}, params={"preference": "_primary"})["docs"]
        _require_no_error(found)
        return [self._row(each) for each in found if each["found"]]

    def label(self, rows: Sequence[Row]) -> int:
        updates = (({"update": _condition(row)}, {"doc": _nested(self.fields.keys, row.keys)}) for row in rows)
        return self._bulk([line for update in updates for line in update])

    def delete(self, rows: Sequence[Row]) -> int:
        return self._bulk([{"delete": _condition(row)} for row in rows])

    @_failing
    def _bulk(self, lines: list[dict[str, Any]]) -> int:
        results = [result for item in self._db.bulk(body=lines)["items"] for result in item.values()]
        _require_no_error([result for result in results if result["status"] not in (404, 409)])
        return sum(result["status"] == 200 for result in results)

    def _meta(self) -> tuple[str, dict[str, Any]]:
        index, found = min(self._db.indices.get_mapping(index=self._index).items())
        return index, found["mappings"].get("_meta", {})

    @_failing
    def load_note(self) -> str | None:
        self._check_mapping([self.fields.keys])
        return self._meta()[1].get("efface")

    @_failing
    def save_note(self, note: str) -> None:
        index, meta = self._meta()
        self._db.indices.put_mapping(index=index, body={"_meta": meta | {"efface": note}})

    def close(self) -> None:
        self._db.close()


def _condition(row: Row) -> dict[str, Any]:
    place, version = row.stamp
    return {**place, **version}


def _whole(reply: dict[str, Any]) -> dict[str, Any]:
    if reply["_shards"]["failed"] or not reply["_shards"]["successful"] or reply.get("timed_out"):
        raise StoreError("OpenSearch: a shard did not answer")
    return reply


def _require_no_error(results: list[dict[str, Any]]) -> None:
    if error := next((result["error"] for result in results if "error" in result), None):
        raise StoreError(f"OpenSearch: {error['type']}: {error['reason']}")


def _value_at(source: Any, path: str) -> Any:
    """As OpenSearch reads a path: through objects and lists of objects, whose own names may hold dots."""
    if isinstance(source, list):
        found = [_value_at(each, path) for each in source]
        return [value for each in found for value in (each if isinstance(each, list) else [each])]
    if not isinstance(source, dict):
        return None
    inner = (_value_at(value, path[len(name) + 1 :]) for name, value in source.items() if path.startswith(f"{name}."))
    return source[path] if path in source else next(inner, None)


def _nested(path: str, value: Any) -> Any:
    for name in reversed(path.split(".")):
        value = {name: value}
    return value
