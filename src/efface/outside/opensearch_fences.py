"""Lets OpenSearch refuse a stalled publisher's document (journal/bugs/late_outside_row.md).

    find or make a fence -> ask the gate -> write through that fence

A fence is an alias with a random name, and the purger removes all of them before it reads for a task. So either the
gate knows of the erasure, or the fence is older than the task, and is gone before that read begins.

A restore under another name copies an index's fences. So a fence is removed from all indexes at once, lest a write
through it land in the copy, and a writer replaces one that names several.
"""

import secrets
from collections.abc import Callable, Mapping
from typing import Any

from opensearchpy import NotFoundError, OpenSearch, RequestError, TransportError

from efface.outside.opensearch_segments import is_withheld
from efface.outside.store import StoreError

FENCE = "efface-fence-"
TRIES = 8


def write_fenced(db: OpenSearch, name: str, is_allowed: Callable[[], bool], **request: Any) -> bool:
    """`name` is that of an index or an alias, and `request` goes to the library's `index`."""
    for _ in range(TRIES):
        index, fence = _fence_of(db, name)
        if not is_allowed():
            return False
        try:
            if db.index(index=fence, params={"require_alias": "true"}, **request)["_index"] == index:
                return True
        except NotFoundError:
            continue
        except RequestError as error:
            if "no write index is defined for alias" not in str(error):
                raise
            _remove(db, index, [fence])
    raise StoreError(f"OpenSearch: the purger began a round during each of {TRIES} tries; write the document again")


def remove_fences(db: OpenSearch, indexes: Mapping[str, Any]) -> None:
    for index, about in indexes.items():
        if fences := _fences_in(about):
            _remove(db, index, fences)


def _remove(db: OpenSearch, index: str, fences: list[str]) -> None:
    """From this index alone if a copy is off limits, or if some have gone meanwhile."""
    try:
        holders = sorted(db.indices.get_alias(name=fences))
        reply = db.indices.update_aliases(body={"actions": [{"remove": {"indices": holders, "aliases": fences}}]})
    except TransportError as error:
        if not (is_withheld(error) or isinstance(error, NotFoundError)):
            raise
        reply = db.indices.delete_alias(index=index, name=f"{FENCE}*", params={"ignore": 404})
    if reply.get("acknowledged") is False:
        raise StoreError(f"OpenSearch: a node has yet to remove the aliases {FENCE}* of the index {index}")


def _fences_in(about: Mapping[str, Any]) -> list[str]:
    return [alias for alias in about["aliases"] if alias.startswith(FENCE)]


def _fence_of(db: OpenSearch, name: str) -> tuple[str, str]:
    """It comes after the index that it leads to."""
    indexes = db.indices.get_alias(index=name)
    for index, about in indexes.items():
        alias = about["aliases"].get(name)
        if index == name or (alias is not None and alias.get("is_write_index", len(indexes) == 1)):
            if alias and "index_routing" in alias:
                raise StoreError(f"OpenSearch: `put` would lose the routing of the alias {name}; name its index")
            if fences := _fences_in(about):
                return index, fences[0]
            db.indices.put_alias(index=index, name=(fence := FENCE + secrets.token_hex(8)))
            return index, fence
    raise StoreError(f"OpenSearch: `put` needs an index, or an alias with a write index, and {name} is neither")
