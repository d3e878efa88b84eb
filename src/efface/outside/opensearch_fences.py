"""Lets OpenSearch refuse a stalled publisher's document (journal/bugs/open/late_outside_row.md).

    find or make a fence -> ask the gate -> write through that fence

A fence is an alias with a random name, and the purger removes all of them before it reads for a task. So either the
gate knows of the erasure, or the fence is older than the task, and is gone before that read begins.
"""

import secrets
from collections.abc import Callable, Mapping
from typing import Any

from opensearchpy import NotFoundError, OpenSearch

from efface.outside.store import StoreError

FENCE = "efface-fence-"
TRIES = 8


def write_fenced(db: OpenSearch, name: str, is_allowed: Callable[[], bool], **request: Any) -> bool:
    """`name` is that of an index or an alias, and `request` goes to the library's `index`."""
    for _ in range(TRIES):
        fence = _fence_of(db, name)
        if not is_allowed():
            return False
        try:
            db.index(index=fence, params={"require_alias": "true"}, **request)
        except NotFoundError:
            continue
        return True
    raise StoreError(f"OpenSearch: the purger began a round during each of {TRIES} tries; write the document again")


def remove_fences(db: OpenSearch, indexes: Mapping[str, Any]) -> None:
    for index, about in indexes.items():
        if _fences_in(about) and not db.indices.delete_alias(index=index, name=f"{FENCE}*")["acknowledged"]:
            raise StoreError(f"OpenSearch: a node has yet to remove the aliases {FENCE}* of the index {index}")


def _fences_in(about: Mapping[str, Any]) -> list[str]:
    return [alias for alias in about["aliases"] if alias.startswith(FENCE)]


def _fence_of(db: OpenSearch, name: str) -> str:
    indexes = db.indices.get_alias(index=name)
    for index, about in indexes.items():
        alias = about["aliases"].get(name)
        if index == name or (alias is not None and alias.get("is_write_index", len(indexes) == 1)):
            if alias and "index_routing" in alias:
                raise StoreError(f"OpenSearch: `put` would lose the routing of the alias {name}; name its index")
            if fences := _fences_in(about):
                return fences[0]
            db.indices.put_alias(index=index, name=(fence := FENCE + secrets.token_hex(8)))
            return fence
    raise StoreError(f"OpenSearch: `put` needs an index, or an alias with a write index, and {name} is neither")
