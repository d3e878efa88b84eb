"""Gives an item its job's next state, and finds the children that must follow. base/job_states.py has the table.

A record's job is due or set aside for each chunk apart, and its update is in writes/updates.py.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from efface.base.items import EMBED, Chunk, Item, Kind, artifact_detail, record_detail
from efface.base.job_states import Event, Job, State, job_of, with_job
from efface.engine.catalog import Catalog
from efface.engine.next_vectors import next_vector, with_vectors
from efface.engine.slice import Slice
from efface.shard.writes.updates import body_of, revised, unembedded, with_detail


def _after(artifact: Item, event: Event) -> Item:
    return with_job(artifact, job_of(artifact).after(event))


def early(artifact: Item) -> Item:
    return with_job(artifact, job_of(artifact)._replace(is_early=True))


def early_children(slice_: Slice, item: Item) -> list[Item]:
    """Those that went on without the vector that it is about to get, with their builds queued."""
    if item.head.kind is not Kind.ARTIFACT or any(chunk.vector for chunk in body_of(item).chunks):
        return []
    children = children_to_refresh(slice_, item.head.key, is_posted=False, embeds_first=True)
    return [child for child in children if job_of(child).is_early]


def places_to_embed(item: Item) -> list[int]:
    body = body_of(item)
    return unembedded(body.chunks, record_detail(body.detail)) if item.head.kind is Kind.RECORD else [0]


def embedded(item: Item, vectors: Mapping[int, bytes | None]) -> Item:
    """By the places of its chunks. One that a client has given a vector meanwhile keeps that."""
    body, due = body_of(item), vectors.keys() & places_to_embed(item)
    chunks = [replace(chunk, vector=vectors[at]) if at in due else chunk for at, chunk in enumerate(body.chunks)]
    if item.head.kind is Kind.ARTIFACT:
        job = job_of(item).after(Event.EMBEDDED)._replace(owes_vector=False)
        return with_job(Item(item.head, replace(body, chunks=chunks)), job)
    detail = record_detail(body.detail)
    return revised(item, chunks, replace(detail, outdated=tuple(at for at in detail.outdated if at not in due)))


def built(old: Item, artifact: Item, builds_again: bool, embeds_first: bool, is_early: bool) -> Item:
    """A result that is only text is embedded, unless another build is due which need not wait for that."""
    [content] = body_of(artifact).chunks
    if not content.text or content.vector:
        return with_job(artifact, Job(State.BUILD if builds_again else State.NONE, False, is_early))
    state = State.EMBED_THEN_BUILD if embeds_first else State.BUILD if builds_again else State.EMBED
    return with_job(artifact, Job(state, job_of(old).owes_vector and has_text(old), is_early))


def set_aside(item: Item, place: int) -> Item:
    if item.head.kind is Kind.ARTIFACT:
        if (job := job_of(item)).state is State.BUILD and job.owes_vector and has_text(item):
            return with_job(item, job._replace(state=State.EMBED_THEN_ASIDE))
        return _after(item, Event.STRUCK_OUT)
    body = body_of(item)
    detail = record_detail(body.detail)
    places = {*detail.set_aside, *({place} & set(places_to_embed(item)))}
    return revised(item, body.chunks, replace(detail, set_aside=tuple(sorted(places))))


def taken_back(item: Item, place: int | None = None) -> Item:
    """With what was set aside in it queued again, or one chunk. A record is marked, so that its descendants follow."""
    if item.head.kind is Kind.ARTIFACT:
        job = job_of(item)
        return with_job(
            item, job.after(Event.RETRIED)._replace(owes_vector=job.owes_vector or job.state is State.EMBED_ASIDE)
        )
    body = body_of(item)
    detail = record_detail(body.detail)
    left = tuple(at for at in detail.set_aside if place not in (None, at))
    return revised(item, body.chunks, replace(detail, set_aside=left, unreported=True, retried=item.head.seqno))


def has_text(artifact: Item) -> bool:
    return any(chunk.text for chunk in body_of(artifact).chunks)


def with_children(slice_: Slice, changed: list[Item]) -> list[Item]:
    """Adds a build of each child that may have gone on without the embedding of an artifact that is taken back."""
    aside = slice_.catalog.set_aside
    parents = [item.head.key for item in changed if item.head.job == EMBED == aside.get(item.head.key)]
    children = [child for parent in parents for child in children_to_refresh(slice_, parent, is_posted=False)]
    builds = {child.head.key: child for child in children}
    return [*builds.values(), *(item for item in changed if item.head.key not in builds)]


def posted_again(slice_: Slice, artifact: Item, post: Item) -> Item:
    """It keeps its content. A post that asks for a build gets one if a parent record has changed since the last."""
    was, now = (artifact_detail(body_of(one).detail) for one in (artifact, post))
    is_behind = not post.head.chunks and was.read != now.read
    artifact = with_detail(artifact, superseded_at=0) if was.superseded_at else artifact  # this follows the lost post
    artifact = _with_posted_vector(artifact, body_of(post).chunks[0]) if post.head.chunks else artifact
    return (to_refresh(slice_, artifact) if is_behind else None) or beside_next_vector(taken_back(artifact))


def beside_next_vector(artifact: Item) -> Item:
    """If it has only the next model's vector, the present model's is queued, or with no text left to its writer."""
    if not any(next_vector(chunk) and not chunk.vector for chunk in body_of(artifact).chunks):
        return artifact
    if (job := job_of(artifact)).state not in (State.NONE, State.EMBED):
        return artifact
    return with_job(artifact, job._replace(state=State.EMBED if has_text(artifact) else State.EMBED_ASIDE))


def _with_posted_vector(artifact: Item, posted: Chunk) -> Item:
    """While its tenant has a next model, a repeat may bring the vector that it lacks."""
    if second := posted.next:
        return with_vectors(artifact, second.version, {0: second.vector})
    [content] = body_of(artifact).chunks
    return embedded(taken_back(artifact), {0: posted.vector}) if posted.vector and not content.vector else artifact


def can_refresh(catalog: Catalog, artifact: bytes) -> bool:
    """Whether it has a recipe, and no build is due. Without content, that is one whose first build is set aside."""
    return (
        artifact in catalog.recipes
        and catalog.waiting.get(artifact) in (None, EMBED)
        and (artifact in catalog.set_aside or catalog.readable(artifact) is not None)
    )


def to_refresh(slice_: Slice, artifact: Item) -> Item | None:
    """With a build queued, since an input has changed. Its content is served until that is done."""
    return _after(artifact, Event.INPUT_CHANGED) if can_refresh(slice_.catalog, artifact.head.key) else None


def children_to_refresh(slice_: Slice, artifact: bytes, is_posted: bool, embeds_first: bool = False) -> list[Item]:
    """Of an artifact that is about to get new content. Any of them may have gone on without it, if it has none now.

    A child that was made from the content that a post replaces stays as it is, unless it lacked its vector, or the post
    takes the place of a build or of an embedding that is set aside.
    With `embeds_first`, one that waits for its embedding is built when that has ended.
    """
    catalog = slice_.catalog
    children = [slice_.stored(child) for child in catalog.children.get(artifact, ()) if can_refresh(catalog, child)]
    is_replaced = children and is_posted and catalog.readable(artifact)
    if is_replaced and job_of(slice_.stored(artifact)).state in (State.NONE, State.EMBED):
        children = [child for child in children if (job := job_of(child)).is_early or job.state is State.BUILD_ASIDE]
    return [_after(child, Event.INPUT_KEEPS_CHANGING if embeds_first else Event.INPUT_CHANGED) for child in children]
