"""Turns what a client has sent for a stored record into a whole draft, which says all that the record is to hold.

A chunk of a draft needs no vector where its text is stored already: updates.py keeps that vector, and its job.
"""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from efface.api.limits import META_BYTES
from efface.base.items import Item, record_detail
from efface.shard import calls
from efface.shard.writes.updates import body_of, with_detail

_decode_meta = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_encode_meta = msgspec.json.Encoder(order="sorted").encode
_NULL = msgspec.Raw(b"null")


class Draft(NamedTuple):
    item: Item
    terms: calls.Terms


def under(key: bytes, item: Item) -> Item:
    return item if key == item.head.key else Item(replace(item.head, key=key), item.body)


def is_stale(old: Item, sent: Item) -> bool:
    stored, given = body_of(old).revision, body_of(sent).revision
    return stored is not None and given is not None and given < stored


def completed(old: Item, sent: Draft) -> Item:
    """With the stored revision if it has none, and with all that a patch leaves out."""
    draft = _patched(old, sent.item, sent.terms.patch) if sent.terms.patch else sent.item
    revision = body_of(old).revision
    if revision is None or body_of(draft).revision is not None:
        return draft
    return Item(draft.head, replace(body_of(draft), revision=revision))


def only_subjects(old: Item, sent: Item) -> Item:
    """All that a stale write brings."""
    body, names = body_of(old), record_detail(body_of(sent).detail).subjects
    head = replace(sent.head, deleted=old.head.deleted)
    kept = Item(head, replace(body, chunks=[replace(chunk, vector=None) for chunk in body.chunks]))
    return with_detail(kept, subjects=names)


def _patched(old: Item, sent: Item, patch: calls.Patch) -> Item:
    before, after = body_of(old), body_of(sent)
    was, now = record_detail(before.detail), record_detail(after.detail)
    if patch.keeps_chunks:
        after = replace(after, chunks=[replace(chunk, vector=None) for chunk in before.chunks])
    changes = _decode_meta(now.meta)
    meta = {key: value for key, value in (_decode_meta(was.meta) | changes).items() if changes.get(key) != _NULL}
    suggest = was.suggest if patch.keeps_suggest else now.suggest
    return with_detail(Item(sent.head, after), suggest=suggest, meta=_encode_meta(meta))


def outgrows_meta(old: Item, sent: Item, draft: Item) -> bool:
    """Whether a patch's `meta`, merged with the stored one, is past the limit that each of them was within."""
    size, *parts = (len(record_detail(body_of(each).detail).meta) for each in (draft, old, sent))
    return size > max(META_BYTES, *parts)
