"""The first step of a purge: each hidden item becomes a stub, over its own slot if it can, and else by an append."""

import asyncio
from collections.abc import Iterator, Sequence, Set
from itertools import accumulate, filterfalse, islice, pairwise

import numpy as np
from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import Item, Kind
from efface.base.tasks import paced, paced_by
from efface.engine.heads import Heads, Mask, among, keys_in
from efface.engine.slice import STEP_ITEMS, EngineContext, Slice, Stubs
from efface.engine.storage.layout import SLOT_BYTES, fit_in_slots, pack_stubs
from efface.engine.storage.segment_store import FEW

STUBS_A_STEP = 8 * STEP_ITEMS
_A_SLICE = STUBS_A_STEP // 16  # records that take as long as one more slice in a step, which may read a cold disk


def forget(slice_: Slice, keys: list[bytes], subjects: Set[bytes]) -> None:
    """Takes the subjects out of those stubs. The seqno stays, so replicas still agree."""
    stubs = [Item(slice_.catalog.heads[key], None) for key in keys if key in slice_.catalog.naming_stubs]
    changed = [after for stub in stubs if (after := _without(stub, subjects)) is not stub]
    if changed and not slice_.closed:
        slice_.admit(changed)


def _without(stub: Item, subjects: Set[bytes]) -> Item:
    if subjects.isdisjoint(named := list(unpack(stub.head.subjects))):
        return stub
    return Item(replace(stub.head, subjects=b"".join(each for each in named if each not in subjects)), stub.body)


async def stub_artifacts(slice_: Slice) -> None:
    """While their records still say whose they were, which decides on one that is named after her (namesakes.py)."""
    hidden, is_artifact = slice_.catalog.hidden, slice_.catalog.artifact_keys.__contains__
    async for keys in paced(filter(is_artifact, list(hidden)), STUBS_A_STEP):
        if not slice_.closed:
            await slice_.segment_store.warm(keys, with_frames=True)
        await _append_stubs(slice_, filter(hidden.__contains__, keys), frozenset())


async def stub_records(slices: Sequence[Slice], forgotten: Set[bytes]) -> None:
    """Nearly all that are hidden now. The few of each small slice share a step with those of others."""
    small: list[tuple[Slice, list[bytes]]] = []
    for slice_ in slices:
        if len(slice_.catalog.hidden) > FEW:
            async for some in paced(_hidden_records(slice_), STUBS_A_STEP):
                await slice_.segment_store.warm(some, with_frames=False)
                _stub_in_slots([(slice_, some)], forgotten)
        elif keys := list(_hidden_records(slice_)):
            small.append((slice_, keys))
    async for step in paced_by(small, STUBS_A_STEP, lambda each: _A_SLICE + len(each[1])):
        _stub_in_slots(step, forgotten)


async def stub_the_rest(slice_: Slice, forgotten: Set[bytes]) -> None:
    """Nothing is hidden on return."""
    hidden = slice_.catalog.hidden
    is_first = True  # later rounds wait for no thread, or a slow disk and steady erasures might never let it end
    while hidden and not slice_.closed:
        async for keys in paced(_hidden_records(slice_), STUBS_A_STEP):
            _stub_in_slots([(slice_, keys)], forgotten)
        async for keys in paced(list(hidden), STUBS_A_STEP):
            if is_first:
                await slice_.segment_store.warm(keys, with_frames=True)
            await _append_stubs(slice_, filter(hidden.__contains__, keys), forgotten)
        is_first = False


def _hidden_records(slice_: Slice) -> Iterator[bytes]:
    """From a copy: each look at the front of a dict walks past all that has been deleted there."""
    return filterfalse(slice_.catalog.artifact_keys.__contains__, list(slice_.catalog.hidden))


async def _append_stubs(slice_: Slice, due: Iterator[bytes], forgotten: Set[bytes]) -> None:
    metrics = slice_.context.env.metrics
    while not slice_.closed and (keys := list(islice(due, STEP_ITEMS // 2))):
        before = sum(map(slice_.segment_store.stored_bytes, keys))
        slice_.admit([_without(stub, forgotten) for stub in slice_.copies(keys)])
        metrics["efface_purge_bytes_erased_total"] += before
        metrics["efface_purge_bytes_written_total"] += sum(map(slice_.segment_store.stored_bytes, keys))
        await asyncio.sleep(0)


def _stub_in_slots(step: list[tuple[Slice, list[bytes]]], forgotten: Set[bytes]) -> None:
    """Of one replica's slices. A record that cannot have its stub in its slot stays hidden."""
    rows = {
        slice_: slice_.catalog.heads.find(keys_in(b"".join(filter(slice_.catalog.hidden.__contains__, keys))))
        for slice_, keys in step
        if not slice_.closed
    }
    if not rows:
        return
    context = next(iter(rows)).context
    stubs, fits = _stubs_of(
        Heads.joined([one.catalog.heads.heads_at(its) for one, its in rows.items()]), context, forgotten
    )
    if not fits.all():
        theirs = np.split(fits, list(accumulate(map(len, rows.values()))))
        rows = {slice_: its[kept] for (slice_, its), kept in zip(rows.items(), theirs, strict=False)}
        stubs = stubs.take(fits.nonzero()[0])
    slots, keys, is_naming = pack_stubs(stubs, context.cipher), stubs.keys.tolist(), stubs.fields["subjects"] != 0
    for slice_, (first, end) in zip(rows, pairwise(accumulate(map(len, rows.values()), initial=0)), strict=True):
        own_slots = slots[first * SLOT_BYTES : end * SLOT_BYTES]
        slice_.admit(Stubs(keys[first:end], rows[slice_], is_naming[first:end], own_slots))


def _stubs_of(heads: Heads, context: EngineContext, forgotten: Set[bytes]) -> tuple[Heads, Mask]:
    """As the door would make them, and which may lie in their slots.

    No manifest tells a file from its copy of before this. So a record must name a tombstone itself, for the door to
    know it in such a copy.
    """
    subjects = heads.subjects.tolist()
    others = list(filterfalse(forgotten.__contains__, dict.fromkeys(subjects)))
    named = context.door.logged.among(others, context.state.position) if others else set()
    stubs, is_covered = heads.stubs(is_named := among(subjects, named)), among(heads.keys.tolist(), forgotten)
    is_covered[heads.owners()[is_named | among(subjects, forgotten)]] = True
    fits = is_covered & fit_in_slots(stubs) & (heads.fields["kind"] != int(Kind.WATERMARK))
    fits &= (stubs.fields["subjects"] == 0) | (heads.fields["subjects"] == 1)
    return stubs, fits
