"""Finds what release 0.2.0 may have kept of an artifact through an erasure. The door and the snapshots' purge take it.

That release left no trace of why it rebuilt an artifact. So in a tenant that had an erasure then, `meta` and names
are trusted only if the artifact is still as it was posted or first built.
"""

from msgspec.structs import replace

from efface.base.items import Item, Kind, artifact_detail, outline_of
from efface.engine.catalog import TERM_SHIFT, VERSIONS_A_TERM


def may_be_rebuilt(item: Item) -> bool:
    if item.head.kind is not Kind.ARTIFACT or item.body is None:
        return False
    detail = artifact_detail(item.body.detail)
    posted_at = max((seqno for _, seqno, _ in detail.writes), default=0)
    was_built = detail.ancestors_since if detail.meta else detail.recipe and 0 < posted_at < item.head.seqno
    if not (was_built and item.head.version) or detail.is_sound:
        return False
    first_version = max(detail.ancestors_since, (posted_at >> TERM_SHIFT) * VERSIONS_A_TERM + 1)
    return item.head.version != first_version or not item.head.chunks  # only an erasure takes its content


def has_old_meta(item: Item) -> bool:
    return bool(item.body and may_be_rebuilt(item) and artifact_detail(item.body.detail).meta)


def without_old_meta(item: Item) -> Item:
    if item.body is None or not has_old_meta(item):
        return item
    return Item(item.head, replace(outline_of(item.body), chunks=item.body.chunks))
