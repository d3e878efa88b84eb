"""What a post keeps of the artifact that it replaces, while its tenant has two models."""

import numpy as np
from msgspec.structs import replace

from efface.base.items import Item
from efface.engine.kept_vectors import stands_for, with_vectors_of
from efface.engine.lineage.encoding import decode
from efface.engine.lineage.sources import unpack
from efface.engine.renewal import current_chunk
from efface.engine.slice import Slice
from efface.shard.writes.updates import body_of


def with_other_vector(slice_: Slice, post: Item) -> Item:
    """A post that brings one model's vector keeps the other's, as a record's write does."""
    body, tenant = body_of(post), slice_.context.state.tenants[slice_.tenant]
    if not (tenant.next_model_at and body.chunks and slice_.catalog.readable(post.head.key)):
        return post
    [given] = body.chunks
    # A finish or a cancel may have overtaken the post, and taken its own vector.
    content = current_chunk(given, tenant)
    if not (given.vector or given.next) or (content.vector and not tenant.next_model):
        return post
    old = slice_.stored(post.head.key)
    if not any(stands_for(chunk, content) for chunk in body_of(old).chunks) or not _descends_from_all(post, old):
        return post
    if not content.text and not _descends_from_all(old, post):  # only its parents say what it stands for
        return post
    return Item(post.head, replace(body, chunks=[with_vectors_of(body_of(old).chunks[0], content)]))


def _descends_from_all(one: Item, other: Item) -> bool:
    """A vector may be made from parents' vectors, so it must stay within reach of the erasure of each."""
    own, its = (unpack(item.head.sources)[0] for item in (one, other))
    return set(its.cited()) <= set(own.cited()) and bool(np.isin(decode(its.records), decode(own.records)).all())
