"""What becomes of an item whose vectors were made by an earlier model of its tenant.

Every chunk names its model. A slice shows and admits an item only in the form that `renewed` gives it: without those
vectors, and with the job that makes new ones. That form depends only on the item and the log, and keeps the seqno. So
all replicas agree on it with no write, and so does a snapshot, a moved range or a late write from before the change.
"""

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, Body, Chunk, Item, Kind, artifact_detail, encode_detail, record_detail
from efface.cluster.control.model import Tenant


def renewed(item: Item, tenant: Tenant) -> Item:
    """The same object, if it has nothing of an earlier model."""
    body, model = item.body, tenant.model_at
    if body is None or all(chunk.model == model for chunk in body.chunks):
        return item
    if item.head.kind is Kind.ARTIFACT:
        job, detail = _artifact_job(item, body, tenant)
    else:
        job, detail = _record_job(body, model)
    chunks = [renewed_chunk(chunk, model) for chunk in body.chunks]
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


def _artifact_job(item: Item, body: Body, tenant: Tenant) -> tuple[str, bytes]:
    """shard/jobs/states.py says what the marks mean."""
    detail, [content] = artifact_detail(body.detail), body.chunks
    has_build = item.head.job.removeprefix(SET_ASIDE) not in ("", EMBED)
    had_vector = bool(content.vector) or detail.outdated or detail.retried
    if detail.recipe and (has_build or not content.text or content.model < tenant.rebuilt_at):
        return detail.recipe, encode_detail(replace(detail, outdated=bool(content.text), behind=False))
    if not content.text:
        return SET_ASIDE + EMBED, body.detail
    return EMBED, encode_detail(replace(detail, retried=had_vector, behind=detail.behind or detail.outdated))


def has_lost_vector(item: Item) -> bool:
    """Of an item that waits for a job: whether that job makes up for a vector which it once had."""
    if item.body is None or not item.body.chunks:
        return False
    if item.head.kind is Kind.RECORD:
        record = record_detail(item.body.detail)
        return not set(record.outdated).issubset(record.set_aside)
    artifact, [content] = artifact_detail(item.body.detail), item.body.chunks
    return not content.vector and (artifact.outdated or artifact.retried or not content.text)
