"""An index of OpenSearch, or all those behind an alias. It needs the extra `opensearch`.

Pages go shard by shard in the order of `_seq_no`, which needs no search context that could expire, and no field data.
A document that is written meanwhile moves to the end of its shard, and so is never passed over.
"""

import json
import secrets
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal
from functools import partial
from typing import Any, NamedTuple

import msgspec
from opensearchpy import AuthorizationException, OpenSearch, OpenSearchException, RequestError, TransportError
from opensearchpy.helpers import streaming_bulk

from efface.api.outside import OtherCopy
from efface.base.errors import Unavailable
from efface.client import Client
from efface.outside.opensearch_claims import claims_on, meta_of, meta_with
from efface.outside.opensearch_copies import Copies, all_indexes
from efface.outside.opensearch_dates import DATE_TYPES, as_revision
from efface.outside.opensearch_fences import remove_fences, write_fenced
from efface.outside.opensearch_segments import expunge, syncs_later
from efface.outside.rows import Fields, Row
from efface.outside.store import Page, RowError, Store, StoreError, failing_as

PAGE_ROWS = 2000
LABELS_A_CALL = 100  # since each carries its whole document
BULK_BYTES = 5 << 20
CONFLICTS = 20  # that a shard outlasts to delete a document
LEAST_WINDOW = 100
PIPELINE = "efface-label"
TIMEOUT_S = 60

_failing = failing_as("OpenSearch", OpenSearchException)

_TEXT_TYPES = "text", "match_only_text"
_WHOLE_TYPES = "byte", "short", "integer", "long", "unsigned_long"
_WORD_TYPES = "keyword", "constant_keyword", "wildcard", *_TEXT_TYPES
_ID_TYPES = *_WORD_TYPES, "ip", *_WHOLE_TYPES
_LIST_TYPES = "object", "nested", "flat_object"
_PIPELINES_OWN = "_version_type", "_if_seq_no", "_if_primary_term"  # which a document may also have as fields

# A request may name a `_seq_no` to compare or a version to keep, but not both. So the version is set by a pipeline.
# That would round long numbers, so they travel as text behind a mark. Under that mark, objects list their order.
_KEEP_VERSION = """
def restored(def value, String mark) {
    if (value instanceof Map) {
        Map ordered = new LinkedHashMap();
        for (def name : value.remove(mark) ?: []) { ordered[name] = null; }
        for (def name : value.keySet()) { ordered[name] = restored(value[name], mark); }
        return ordered;
    } else if (value instanceof List) {
        ((List) value).replaceAll(each -> restored(each, mark));  // a loop may have only a million turns
    } else if (value instanceof String && value.startsWith(mark)) {
        return new BigDecimal(value.substring(mark.length()));
    }
    return value;
}
def label = ctx.remove('label');
ctx.putAll(restored(label.source, label.mark));
ctx._version = label.version;
ctx._version_type = 'external_gte';
"""
# The shard runs this in one step, so it also reaches a document that is written again before any request can arrive.
_DELETE_IF_IT_HOLDS = """
boolean holds(def own, def part) {
    if (part instanceof Map) {
        return own instanceof Map && ((Map) part).keySet().stream().allMatch(name -> holds(own[name], part[name]));
    } else if (part instanceof List) {
        if (!(own instanceof List) || own.isEmpty() != part.isEmpty()) { return false; }
        return ((List) part).stream().allMatch(its -> holdsOne(own, its));
    }
    return own == part;
}
boolean holdsOne(List own, def part) { return own.stream().anyMatch(each -> holds(each, part)); }
ctx.op = holds(ctx._source, params.read) ? 'delete' : 'none';
"""


class _Stamp(NamedTuple):
    place: dict[str, str]
    version: dict[str, int]
    read: dict[str, Any]  # its lineage and keys, as `_source` has them


class OpenSearchIndex(Store):
    """Fields are read from `_source`, and a dot leads into an object. `options` go to the client library."""

    threads = 8

    def __init__(self, url: str, index: str, fields: Fields, **options: Any) -> None:
        self.fields, self._index, self._names = fields, index, [*fields.lineage, fields.keys]
        with failing_as("OpenSearch", ValueError):
            self._connect = partial(OpenSearch, url, timeout=options.pop("timeout", TIMEOUT_S), **options)
            self._db = self._connect()
        self.address = self._address_of(index)
        self._constants: dict[str, dict[str, Any]] = {}  # by index, the values that its documents may leave out
        self._caseless: dict[str, list[str]] = {}  # by index, the fields of records and subjects that ignore case
        self._worded: dict[str, list[str]] = {}  # by index, the fields in which a number is found as it is spelled
        self._revisions: dict[str, dict[str, Any]] = {}  # by index, the mapping of the revision's field
        self._rewriting_s = 0.0

    def _address_of(self, index: str) -> str:
        return repr([*map(self._db.transport.hosts[0].get, ("host", "port", "url_prefix")), index])

    @_failing
    def put(self, client: Client, id_: str, document: Mapping[str, Any], keys: Sequence[str], **options: Any) -> bool:
        """Replaces a document, unless a key's record is erased or deleted. `options` are such as `routing`.

        It raises Unavailable, and writes nothing, if the gate cannot judge the keys.
        """
        tenant = self._row_of(dict(document)).tenant
        if not (tenant and keys):
            raise ValueError("a document needs its tenant, and at least one key")

        def is_allowed() -> bool:
            verdicts = client.gate(tenant, keys, with_known=True)
            if not (all(verdicts.allow) or verdicts.erased or verdicts.known) or verdicts.partial:
                raise Unavailable("the gate cannot judge the document's keys; publish it again")
            return all(verdicts.allow)

        body = _with_value(dict(document), self.fields.keys, list(keys))
        return write_fenced(self._db, self._index, is_allowed, id=id_, body=body, **options)

    def _row_of(self, source: dict[str, Any]) -> Row:
        return self.fields.row("", None, {name: _value_at(source, name) for name in self._names})

    @_failing
    def bar(self, keys: frozenset[str]) -> bool:
        """It stops each `put` that has passed the gate. The store keeps no keys, so a plain write is not refused."""
        if keys:
            remove_fences(self._db, {index: its for index, its in self._indexes().items() if _is_writable(its)})
        return False

    @_failing
    def overlapping(self) -> list[str]:
        """A new index has no claims yet, so the likely patterns are named too."""
        names, claimed = set[str](), list[str]()
        for index, about in self._indexes().items():
            for name in filter(None, [index, about.get("data_stream"), *about["aliases"]]):
                names.update([name], (f"{name[:end]}*" for end in range(len(name) + 1)))
            claimed += [claim.address for claim in claims_on(about).values()]
        return [*claimed, *map(self._address_of, names)]

    @_failing
    def inner_note(self) -> str | None:
        """A purger of 0.2.0 kept its note in its first index."""
        _, *others = sorted(self._indexes().items())
        return _old_note_in(others)

    @_failing
    def doubtful_note(self) -> str | None:
        first, *others = sorted(self._indexes().items())
        return _old_note_in([first]) if others or "*" in self._index else None

    @_failing
    def check(self) -> None:
        """A new index with dynamic mappings has no fields yet, so one index that has a field is enough."""
        self._shards(indexes := self._indexes())
        known = {name for about in indexes.values() for name, _ in _mapped(about["mappings"])}
        for name in self.fields.lineage:
            is_flat = any(_is_flat(name, about["mappings"]) for about in indexes.values())
            if not (name in known or (is_flat and self._may_have(name))):
                raise StoreError(f"OpenSearch: the index {self._index} has no field {name!r}")

    def _may_have(self, name: str) -> bool:
        """For a field of which only the documents can tell."""
        self._db.indices.refresh(index=self._index)
        count = partial(self._db.count, index=self._index)
        return bool(count(body={"query": {"exists": {"field": name}}})["count"] or not count()["count"])

    @_failing
    def prepare(self) -> None:
        self.check()
        self._put_pipeline()
        self._take_over(self._indexes(), is_added=True)

    @_failing
    def disown(self, part: str) -> None:
        for index, about in all_indexes(self._db).items():
            if (claims := claims_on(about)).pop(part, None):
                self._db.indices.put_mapping(index=index, body={"_meta": meta_with(about, claims)})

    def _put_pipeline(self) -> None:
        try:
            self._db.ingest.put_pipeline(id=PIPELINE, body={"processors": [{"script": {"source": _KEEP_VERSION}}]})
        except (AuthorizationException, RequestError) as error:
            raise RowError(
                f"OpenSearch: storing keys needs the ingest pipeline {PIPELINE}, with an inline script; run"
                f" `efface custodian add` as a user who may create it ({error})"
            ) from error

    def _take_over(self, indexes: dict[str, Any], *, is_added: bool = False) -> None:
        """Maps the keys, and leaves only claims that agree with its own."""
        for index, about in indexes.items():
            mappings, body = about["mappings"], dict[str, Any]()
            if self.fields.keys not in dict(_mapped(mappings)) and not _is_flat(self.fields.keys, mappings):
                body["properties"] = {self.fields.keys: {"type": "keyword"}}
            agreeing = {name: its for name, its in claims_on(about).items() if its.tenancy == self.tenancy}
            own = {self._index: self.claim}
            if (claims := agreeing | own if is_added else own | agreeing) != claims_on(about):
                body["_meta"] = meta_with(about, claims)
            if body and _is_writable(about):
                self._db.indices.put_mapping(index=index, body=body)

    def _indexes(self) -> dict[str, Any]:
        """Each one's mappings and settings, once they are known to be safe."""
        params = {"expand_wildcards": "open,closed", "flat_settings": "true"}
        indexes: dict[str, Any] = self._db.indices.get(index=self._index, params=params)
        if not indexes:
            raise StoreError(f"OpenSearch: there is no index {self._index!r}")
        for index, about in indexes.items():
            if objection := next(_objections(self.fields, about["mappings"], about["settings"]), None):
                raise StoreError(f"OpenSearch: in the index {index}, {objection}")
            mapped, ids = list(_mapped(about["mappings"])), (self.fields.record, *self.fields.subjects)
            self._caseless[index] = [name for name, field in mapped if name in ids and _is_case_blind(field)]
            self._worded[index] = [name for name, field in mapped if field["type"] in _WORD_TYPES]
            self._revisions[index] = dict(mapped).get(self.fields.revision or "", {})
            self._constants[index] = {name: field["value"] for name, field in mapped if "value" in field}
        return indexes

    def _shards(self, indexes: dict[str, Any]) -> list[tuple[str, int, int]]:
        """Each one's index and number, and the size of its pages."""
        found = self._db.search_shards(index=self._index)
        if any("filter" in about for about in found["indices"].values()):
            raise StoreError(
                f"OpenSearch: the alias {self._index} has a filter, which does not bind changes to its documents;"
                " name the index itself, with the --tenant-field that tells its tenants apart"
            )
        if closed := sorted(indexes.keys() - found["indices"].keys()):
            raise StoreError(f"OpenSearch: the index {closed[0]} is closed; open or delete it")
        sizes = {index: min(PAGE_ROWS, _window(about["settings"])) for index, about in indexes.items()}
        if found["indices"].keys() - sizes.keys():
            raise StoreError(f"OpenSearch: {self._index} has just gained an index")
        if not all(found["shards"]):
            raise StoreError(f"OpenSearch: a shard of {self._index} is not assigned to any node")
        return sorted((first["index"], first["shard"], sizes[first["index"]]) for first, *_ in found["shards"])

    @_failing
    def page(self, cursor: str | None) -> Page:
        """The cursor lists the shards that are left, and ends with the `_seq_no` at which the first goes on."""
        shards, start = json.loads(cursor) if cursor else (self._begin(), 0)
        index, shard, size = shards[0]
        body = {
            "query": {"range": {"_seq_no": {"gte": start}}},
            "sort": ["_seq_no"],
            "size": size,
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
        if len(hits) == size:  # after a shrink, a document of each former shard has the same number
            following = shards, hits[-1]["_seq_no"]
            hits = [hit for hit in hits if hit["_seq_no"] < following[1]]
        return Page(list(map(self._row, hits)), json.dumps(following) if following[0] else None)

    def _begin(self) -> list[tuple[str, int, int]]:
        """Makes every write so far visible to searches, and lists the shards."""
        shards = self._shards(indexes := self._indexes())
        for index, about in indexes.items():
            if rivals := [name for name, its in claims_on(about).items() if its.tenancy != self.tenancy]:
                raise StoreError(
                    f"OpenSearch: the custodian of {rivals[0]} has the index {index} under other tenants; take it out"
                    f" of {self._index}, or run `efface custodian add` again if that custodian no longer has it"
                )
        self._take_over(indexes)
        _whole(self._db.indices.refresh(index=self._index))
        return shards

    def _row(self, hit: Mapping[str, Any]) -> Row:
        place = {"_index": hit["_index"], "_id": hit["_id"]} | (
            {"routing": hit["_routing"]} if "_routing" in hit else {}
        )
        version = {"if_seq_no": hit["_seq_no"], "if_primary_term": hit["_primary_term"]}
        if hit["_index"] not in self._constants:
            self._indexes()
        values = {name: _value_at(hit["_source"], name) for name in self._names}
        values |= self._constants.get(hit["_index"], {})
        if revision := self.fields.revision:
            values[revision] = as_revision(values[revision], self._revisions.get(hit["_index"], {}))
        caseless = self._caseless.get(hit["_index"], [])
        stamp = _Stamp(place, version, hit["_source"])
        return self.fields.row("/".join(place.values()), stamp, values, caseless, str(hit["_seq_no"]))

    @_failing
    def reread(self, rows: Sequence[Row]) -> list[Row]:
        asked = [row.stamp.place | {"_source": self._names} for row in rows]
        found = self._db.mget(body={"docs": asked}, params={"preference": "_primary"})["docs"]
        _require_no_error(found)
        return [self._row(each) for each in found if each["found"]]

    @_failing
    def label(self, rows: Sequence[Row]) -> int:
        return sum(self._label(rows[at : at + LABELS_A_CALL]) for at in range(0, len(rows), LABELS_A_CALL))

    def _label(self, rows: Sequence[Row]) -> int:
        """Writes each document back at its own version, since the application may be the one that counts those."""
        asked, mark = msgspec.json.encode({"docs": [row.stamp.place for row in rows]}), secrets.token_urlsafe(9)
        # Past the client's own decoding, which would round the documents' numbers.
        reply = self._db.transport.get_connection().perform_request("POST", "/_mget", {"preference": "_primary"}, asked)
        actions = list[Any]()
        for row, now in zip(rows, _marked(reply[2], mark)["docs"], strict=True):
            place, version, _ = row.stamp
            if (now.get("_seq_no"), now.get("_primary_term")) == (version["if_seq_no"], version["if_primary_term"]):
                if taken := [name for name in _PIPELINES_OWN if name in now["_source"]]:
                    raise RowError(f"OpenSearch: storing its keys would lose the field {taken[0]!r}; rename that")
                if name := _respelled_word(now["_source"], self._worded.get(place["_index"], ()), mark):
                    raise RowError(
                        f"OpenSearch: storing its keys would respell a number in {name!r}; put that in quotes"
                    )
                source = _with_value(now["_source"], self.fields.keys, row.keys)
                label = {"source": source, "version": now["_version"], "mark": mark}
                actions.append(({"index": place | version | {"pipeline": PIPELINE}}, json.dumps({"label": label})))
        results = self._bulk(actions)
        if any(f"[{PIPELINE}] does not exist" in str(result.get("error")) for result in results):
            self._put_pipeline()
            results = self._bulk(actions)
        return _changed(results)

    @_failing
    def delete(self, rows: Sequence[Row]) -> int:
        results = self._bulk([({"delete": row.stamp.place | row.stamp.version}, None) for row in rows])
        busy = [row for row, its in zip(rows, results, strict=True) if its["status"] == 409 and row.version is None]
        retried = self._bulk(list(map(self._deletion_in_any_version, busy)))
        return _changed(results) + sum(result.get("result") == "deleted" for result in retried)

    def _deletion_in_any_version(self, row: Row) -> tuple[dict[str, Any], dict[str, Any]]:
        script = {"source": _DELETE_IF_IT_HOLDS, "params": {"read": dict.fromkeys(self._names) | row.stamp.read}}
        return {"update": row.stamp.place | {"retry_on_conflict": CONFLICTS}}, {"script": script}

    def _bulk(self, actions: list[Any]) -> list[dict[str, Any]]:
        """Each action comes with its document, or with None."""
        items = streaming_bulk(
            self._db, actions, PAGE_ROWS, BULK_BYTES, raise_on_error=False, expand_action_callback=tuple
        )
        try:
            return [result for _, item in items for result in item.values()]
        except TransportError as error:
            if error.status_code == 413:
                raise RowError("OpenSearch: the request is too large for `http.max_content_length`") from error
            raise

    @_failing
    def settle(self) -> None:
        if any(syncs_later(about["settings"]) for about in self._indexes().values()):
            _whole(self._db.indices.flush(index=self._index))
        _whole(self._db.indices.refresh(index=self._index))

    @_failing
    def expunge(self) -> list[OtherCopy]:
        left, self._rewriting_s = expunge(self._db, self._indexes())
        return left

    def rewriting_s(self) -> float:
        return self._rewriting_s

    @_failing
    def other_copies(self) -> list[OtherCopy]:
        return list(Copies(self._db, self._index, set(self._indexes()), self.fields, self._row_of).find())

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
        return any(_is_case_blind(each.get(self.fields.tenant_field or "", {})) for each in mapped)

    def _meta(self) -> tuple[str, dict[str, Any]]:
        """Of the last index that is not read-only."""
        index, about = max(self._indexes().items(), key=lambda each: (_is_writable(each[1]), each[0]))
        return index, meta_of(about)

    @_failing
    def load_note(self) -> str | None:
        return self._meta()[1].get("efface")

    @_failing
    def save_note(self, note: str) -> None:
        index, meta = self._meta()
        self._db.indices.put_mapping(index=index, body={"_meta": meta | {"efface": note}})

    def close(self) -> None:
        self._db.close()


def _old_note_in(indexes: list[tuple[str, Any]]) -> str | None:
    unclaimed = ((index, meta_of(about).get("efface", "")) for index, about in indexes if not claims_on(about))
    return next((f"`_meta.efface` of the index {index}" for index, note in unclaimed if '"cursor":' in note), None)


def _is_writable(about: dict[str, Any]) -> bool:
    """As to its mappings."""
    blocks = "index.blocks.read_only", "index.blocks.read_only_allow_delete"
    return "true" not in map(about["settings"].get, blocks)


def _window(settings: dict[str, Any]) -> int:
    return int(settings.get("index.max_result_window", 10_000))


def _is_case_blind(field: dict[str, Any]) -> bool:
    """Whether no query of it, or of one of its multi-fields, can tell letter case."""
    forms = field, *field.get("fields", {}).values()
    return all("normalizer" in form or form.get("type") in _TEXT_TYPES for form in forms)


def _is_flat(name: str, mappings: dict[str, Any]) -> bool:
    return any(field["type"] == "flat_object" and name.startswith(f"{path}.") for path, field in _mapped(mappings))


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
    if _window(settings) < LEAST_WINDOW:
        yield f"`index.max_result_window` is too low to read it in pages; raise it to {LEAST_WINDOW} or more"
    copied = {
        target: name
        for name, field in mapped.items()
        if name not in fields.lineage
        for target in field.get("copy_to", ())
    }
    for name in filter(mapped.__contains__, [*fields.lineage, fields.keys]):
        known = (
            _LIST_TYPES if name == fields.sources else _ID_TYPES + DATE_TYPES if name == fields.revision else _ID_TYPES
        )
        if (kind := mapped[name]["type"]) not in known:
            yield f"{name!r} is of the kind `{kind}`; name a field of `_source` whose type is one of {', '.join(known)}"
        if name in copied:
            yield f"{name!r} is filled by `copy_to`, which `_source` does not show; name {copied[name]!r} as well"


def _changed(results: list[dict[str, Any]]) -> int:
    """A document that has gone or changed is no failure. One that is malformed or blocked is that row's."""
    failed = [result for result in results if "error" in result and result["status"] not in (404, 409)]
    _require_no_error([result for result in failed if not _is_rows_own(result)])
    _require_no_error(failed, RowError)
    return sum(result["status"] == 200 for result in results)


def _is_rows_own(result: dict[str, Any]) -> bool:
    status = result["status"]
    return status in (400, 403) or (status, result["error"]["type"]) == (429, "cluster_block_exception")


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


def _marked(text: str, mark: str) -> Any:
    """Decodes JSON into the form that the pipeline restores."""

    def decimal(literal: str) -> str | float:
        """A BigDecimal has no negative zero, and would make a whole number of `1.5e1`."""
        exact, double = Decimal(literal), float(literal)
        is_double = exact == double and (exact.as_tuple().exponent == 0 or (not exact and exact.is_signed()))
        return double if is_double else mark + literal

    def whole(literal: str) -> str | int:
        return number if (number := int(literal)).bit_length() < 64 else mark + literal

    return json.loads(text, parse_float=decimal, parse_int=whole, object_hook=lambda each: each | {mark: list(each)})


def _respelled_word(source: dict[str, Any], names: Iterable[str], mark: str) -> str | None:
    """The first of those fields with a marked number that a BigDecimal would print otherwise, as a Decimal does."""
    for name in names:
        for each in found if isinstance(found := _value_at(source, name), list) else [found]:
            if type(each) is str and each.startswith(mark) and each != f"{mark}{Decimal(each.removeprefix(mark))}":
                return name
    return None


def _with_value(source: dict[str, Any], path: str, value: Any) -> dict[str, Any]:
    name, _, rest = path.partition(".")
    if rest and path not in source and isinstance(inner := source.get(name, {}), dict):
        return source | {name: _with_value(inner, rest, value)}
    return source | {path: value}
