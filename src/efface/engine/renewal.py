"""What becomes of an item whose vectors were made by an earlier model of its tenant.

Every chunk names its model. A slice shows and admits an item only in the form that `renewed` gives it: without those
vectors, and with the job that makes new ones. That form depends only on the item and the log, and keeps the seqno. So
all replicas agree on it with no write, and so does a snapshot, a moved range or a late write from before the change.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, Body, Chunk, Item, Kind, artifact_detail, encode_detail, record_detail
from efface.base.job_states import Event, Job, State, job_of, with_job
from efface.cluster.control.model import Tenant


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
    model = tenant.model_at
    chunks = [renewed_chunk(chunk, model) for chunk in body.chunks]
    if item.head.kind is Kind.ARTIFACT:
        return with_job(Item(item.head, replace(body, chunks=chunks)), _artifact_job(item, body, tenant))
    job, detail = _record_job(body, model)
    return Item(replace(item.head, job=job), replace(body, chunks=chunks, detail=detail))


def renewed_chunk(chunk: Chunk, model: int) -> Chunk:
    return chunk if chunk.model == model else Chunk(chunk.text, None, model)


def _record_job(body: Body, model: int) -> tuple[str, bytes]:
    """What was set aside gets another chance. But only its writer can give a chunk with no text another vector."""
    detail, chunks = record_detail(body.detail), body.chunks
    was_aside, earlier = set(detail.set_aside), {at for at, chunk in enumerate(chunks) if chunk.model != model}
    textless = {at for at in earlier if not chunks[at].text and (chunks[at].vector or at in was_aside)}
    aside = was_aside - earlier | textless
    is_due = any(at not in aside and (at in earlier or not chunk.vector) for at, chunk in enumerate(chunks))
    lost = {at for at in earlier if chunks[at].vector}.union(detail.outdated)
    detail = replace(detail, outdated=tuple(sorted(lost)), set_aside=tuple(sorted(aside)))
    return EMBED if is_due else SET_ASIDE + EMBED, encode_detail(detail)


def _artifact_job(item: Item, body: Body, tenant: Tenant) -> Job:
    job, [content] = job_of(item).after(Event.MODEL_CHANGED), body.chunks
    builds = job.state is State.BUILD or not content.text or content.model < tenant.rebuilt_at
    if builds and artifact_detail(body.detail).recipe:
        return job._replace(state=State.BUILD, owes_vector=bool(content.text))
    if not content.text:
        return job._replace(state=State.EMBED_ASIDE)
    return job._replace(owes_vector=job.owes_vector or bool(content.vector))


def has_lost_vector(item: Item) -> bool:
    """Of an item that waits for a job: whether that job makes up for a vector which it once had."""
    if item.body is None or not item.body.chunks:
        return False
    if item.head.kind is Kind.RECORD:
        record = record_detail(item.body.detail)
        return not set(record.outdated).issubset(record.set_aside)
    [content] = item.body.chunks
    return not content.vector and (job_of(item).owes_vector or not content.text)
