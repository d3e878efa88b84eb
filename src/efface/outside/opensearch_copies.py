"""Finds the other indexes and the snapshots that hold documents of a store in OpenSearch.

They are named and not purged, since nobody has given them to the purger: one may be another tenant's by now.
"""

from collections.abc import Callable, Iterator
from typing import Any

from opensearchpy import NotFoundError, OpenSearch, TransportError

from efface.api.outside import OtherCopy
from efface.outside.opensearch_claims import claims_on, names_in_mapping
from efface.outside.opensearch_segments import is_withheld
from efface.outside.rows import Fields, Row
from efface.outside.store import StoreError

SAMPLE = 100  # documents of each index that may be a copy
_WHOLE = {"search_pipeline": "_none", "allow_partial_search_results": "false"}
_EVERY = {"expand_wildcards": "all"}


def all_indexes(db: OpenSearch) -> dict[str, Any]:
    """Each with only its uuid, whether it is closed, and the `_meta` of its mappings."""
    names = "index.uuid,index.verified_before_close"
    indexes = db.indices.get_settings(index="*", name=names, params=_EVERY | {"flat_settings": "true"})
    mappings = db.indices.get_mapping(index="*", params=_EVERY | {"filter_path": "*.mappings._meta"})
    return {index: {"mappings": {}} | about | mappings.get(index, {}) for index, about in indexes.items()}


class Copies:
    """Of the store that is read under `name`, and has the indexes `members`. `row_of` reads a document's `_source`."""

    def __init__(
        self, db: OpenSearch, name: str, members: set[str], fields: Fields, row_of: Callable[[dict[str, Any]], Row]
    ) -> None:
        self._db, self._name, self._members, self._fields, self._row_of = db, name, members, fields, row_of
        self._unrelated = set[str]()

    def find(self) -> Iterator[OtherCopy]:
        for found, unknown in (self._indexes(), "unlisted indexes"), (self._repositories(), "unlisted snapshots"):
            try:
                yield from found
            except TransportError as error:
                if not is_withheld(error):
                    raise
                yield OtherCopy(unknown)

    def _indexes(self) -> Iterator[OtherCopy]:
        others = {index: about for index, about in all_indexes(self._db).items() if index not in self._members}
        telling = self._fields.record or self._fields.sources or "", self._fields.keys
        paths = ",".join("*.mappings.properties." + name.replace(".", ".properties.") for name in telling)
        alike = self._db.indices.get_mapping(index="*", params=_EVERY | {"filter_path": paths})
        for index, about in sorted(others.items()):
            names, is_alike = names_in_mapping(about), index in alike
            if self._has_another_purger(index, about):
                is_copy = False
            elif about["settings"].get("index.verified_before_close") == "true":
                is_copy = self._name in names or (is_alike and not names)
            else:
                is_copy = (self._name in names or is_alike) and self._holds_copies(index, names)
            if is_copy:  # a clone or an export may well be named after a person
                yield OtherCopy("index with the uuid", uuid=about["settings"]["index.uuid"])
            elif self._name not in names:
                self._unrelated.add(index)

    def _has_another_purger(self, index: str, about: dict[str, Any]) -> bool:
        """One that has left this store may have left the other too."""
        if self._name not in (claims := claims_on(about)):
            return bool(claims)
        params = {"ignore_unavailable": "true"}
        others = (self._db.indices.get_alias(index=name, params=params) for name in claims if name != self._name)
        return any(index in members for members in others)

    def _holds_copies(self, index: str, names: set[str]) -> bool:
        """A copy from before the first sweep has neither a claim nor keys, and is known by its documents alone."""
        keyed_first = {"must": {"match_all": {}}, "should": {"exists": {"field": self._fields.keys}}}
        try:
            if not (sample := self._search(index, {"bool": keyed_first})):
                return False
        except TransportError as error:
            if error.status_code not in (400, 503):  # as while it is restored, or has lost a shard
                raise
            return True
        if self._name in names or (not names and any(row.keys for row in sample.values())):
            return True
        own = self._search(self._name, {"ids": {"values": list(sample)}})
        return any((row.tenant, row.sources) == (sample[id_].tenant, sample[id_].sources) for id_, row in own.items())

    def _search(self, index: str, query: dict[str, Any]) -> dict[str, Row]:
        body = {"query": query, "size": SAMPLE, "_source": [*self._fields.lineage, self._fields.keys]}
        try:
            reply = self._db.search(index=index, body=body, params=_WHOLE)
        except NotFoundError as error:
            raise StoreError(f"OpenSearch: the index {index} has just been deleted") from error
        return {hit["_id"]: self._row_of(hit.get("_source", {})) for hit in reply["hits"]["hits"]}

    def _repositories(self) -> Iterator[OtherCopy]:
        """An index that no longer exists may have been a part of the store, and so may one that cannot be listed.

        A repository's name may be a person's, and it has no uuid. So one entry stands for all.
        """
        for repository in sorted(self._db.snapshot.get_repository()):
            try:
                listed = self._db.snapshot.get(repository=repository, snapshot="_all", params={"verbose": "false"})
            except TransportError:
                listed = None
            if not listed or not all(self._unrelated.issuperset(each["indices"]) for each in listed["snapshots"]):
                yield OtherCopy("snapshot repository")
                return
