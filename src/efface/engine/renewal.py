"""What becomes of an item whose vectors were made by an earlier model of its tenant.

Every chunk names its model. A slice shows and admits an item only in the form that `renewed` gives it: without those
vectors, and with the job that makes new ones. That form depends only on the item and the log, and keeps the seqno. So
all replicas agree on it with no write, and so does a snapshot, a moved range or a late write from before the change.

A chunk's second vector (next_vectors.py) stays while its model is the tenant's next, becomes the chunk's own when that
change is finished, and is dropped otherwise.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from operator import is_

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, Body, Chunk, Item, Kind, artifact_detail, encode_detail, record_detail
from efface.base.job_states import Event, Job, State, job_of, with_job
from efface.cluster.control.model import Tenant
from efface.engine.next_vectors import next_vector


@dataclass
class Renewal:
    """How far one slice has come."""

    keys: Iterator[bytes]  # that are still to be renewed
    beside: tuple[int, int] = (0, 0)  # the last change that was put before the latest step
    has_old_words: bool = False  # of an earlier language


def renewed(item: Item, tenant: Tenant) -> Item:
    """The same object, if it has nothing of an earlier model."""
    body, model = item.body, tenant.model_at
    for chunk in body.chunks if body else ():  # every item comes here twice, and a generator would double its cost
        if chunk.model != model and body:
            return _renew(item, body, tenant)
    return item


def _renew(item: Item, body: Body, tenant: Tenant) -> Item:
    model, chunks = tenant.model_at, [current_chunk(chunk, tenant) for chunk in body.chunks]
    if all(map(is_, chunks, body.chunks)):
        return item
    pairs = enumerate(zip(body.chunks, chunks, strict=True))
    changed = {at: bool(new.vector) for at, (old, new) in pairs if old.model_at != model or old.vector != new.vector}
    if not changed:
        return _after_cancel(Item(item.head, replace(body, chunks=chunks)), body.chunks)
    if item.head.kind is Kind.ARTIFACT:
        job = _embedded(job_of(item)) if changed[0] else _artifact_job(item, body, tenant)
        return with_job(Item(item.head, replace(body, chunks=chunks)), job)
    recipe, detail = _record_job(body, changed)
    return Item(replace(item.head, job=recipe), replace(body, chunks=chunks, detail=detail))


def _after_cancel(item: Item, before: list[Chunk]) -> Item:
    """A chunk that had only the cancelled model's vector has lost one. Its job is queued already."""
    assert item.body
    pairs = enumerate(zip(before, item.body.chunks, strict=True))
    if not (lost := {at for at, (old, new) in pairs if next_vector(old) and not (new.vector or new.next)}):
        return item
    if item.head.kind is Kind.ARTIFACT:
        return with_job(item, job_of(item)._replace(owes_vector=True)) if item.head.job else item
    detail = record_detail(item.body.detail)
    detail = replace(detail, outdated=tuple(sorted(lost.union(detail.outdated))))
    return Item(item.head, replace(item.body, detail=encode_detail(detail)))


def _has_any_vector(chunk: Chunk) -> bool:
    return bool(chunk.vector or next_vector(chunk))


def current_chunk(chunk: Chunk, tenant: Tenant) -> Chunk:
    if second := chunk.next:
        if second.version == tenant.promoted and second.vector:
            return Chunk(chunk.text, second.vector, tenant.model_at)
        if second.version != tenant.next_version:
            chunk = chunk.with_next(0, None)
    return renewed_chunk(chunk, tenant.model_at)


def renewed_chunk(chunk: Chunk, model: int) -> Chunk:
    return chunk if chunk.model_at == model else Chunk(chunk.text, None, model)


def _record_job(body: Body, changed: dict[int, bool]) -> tuple[str, bytes]:
    """`changed` are the chunks whose model has changed, with whether each has a vector of the new one.

    What was set aside gets another chance. But only its writer can give a chunk with no text another vector.
    """
    detail, chunks = record_detail(body.detail), body.chunks
    was_aside, earlier = set(detail.set_aside), {at for at, has_vector in changed.items() if not has_vector}
    textless = {at for at in earlier if not chunks[at].text and (_has_any_vector(chunks[at]) or at in was_aside)}
    aside = was_aside - changed.keys() | textless
    is_due = any(at not in aside and not changed.get(at, chunk.vector) for at, chunk in enumerate(chunks))
    lost = {at for at in earlier if _has_any_vector(chunks[at])}
    lost.update(at for at in detail.outdated if not changed.get(at))
    detail = replace(detail, outdated=tuple(sorted(lost)), set_aside=tuple(sorted(aside)))
    return EMBED if is_due else SET_ASIDE + EMBED if aside else "", encode_detail(detail)


def _embedded(job: Job) -> Job:
    job = job._replace(state=State.NONE) if job.state is State.EMBED_ASIDE else job.after(Event.EMBEDDED)
    return job._replace(owes_vector=False)


def _artifact_job(item: Item, body: Body, tenant: Tenant) -> Job:
    job, [content] = job_of(item).after(Event.MODEL_CHANGED), body.chunks
    builds = job.state is State.BUILD or not content.text or content.model_at < tenant.rebuilt_at
    if builds and artifact_detail(body.detail).recipe:
        return job._replace(state=State.BUILD, owes_vector=bool(content.text))
    if not content.text:
        return job._replace(state=State.EMBED_ASIDE)
    if job_of(item).state is State.NONE and not _has_any_vector(content):  # it is for searches by words alone
        return job_of(item)
    return job._replace(owes_vector=job.owes_vector or _has_any_vector(content))


def has_lost_vector(item: Item) -> bool:
    """Of an item that waits for a job: whether that job makes up for a vector which it once had."""
    if item.body is None or not item.body.chunks:
        return False
    if item.head.kind is Kind.RECORD:
        record = record_detail(item.body.detail)
        return not set(record.outdated).issubset(record.set_aside)
    [content] = item.body.chunks
    return not content.vector and (job_of(item).owes_vector or not content.text)
