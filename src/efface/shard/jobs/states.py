"""The stored states of a job, and every change between them. journal/job-states.md has the reasons.

An item waits for no job, for a job that is due, or for one that is set aside. A record has that for each chunk. An
artifact has one job at a time, a build or an embedding. A build comes first: it ends in a vector, or queues one.

    event                      no job      embedding due   embedding aside   build due   build aside
    its result                 -           no job          -                 *           -
    it strikes out             -           aside           -                 aside       -
    retry, or the same post    -           -               due               -           due
    reembed                    embedding   -               due               -           due      (engine/renewal.py)
    an input has changed       build       build           build             -           due

    * no job, or an embedding if the result is only text, or another build if a post meanwhile asked for newer parents

After an overdue build another is due. If the result is only text and a worker embeds, it comes when that has ended.
So does the build of a child that waits for its embedding, or busy parents would never leave time for one.
A build that finds no embedder goes on without a parent's first vector. It is marked, and is due when that comes.
Builds go on without an embedding that is set aside, so taking it back counts as a change of their input.
Where reembed has left a vector to a build that then strikes out, the text is embedded first, and the build is set aside
when that ends either way. After another reembed, a retry or the same post meanwhile, it is due then.
An erasure queues a build whatever the state, in engine/door.py. A record's update is in writes/updates.py.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from efface.base.items import EMBED, SET_ASIDE, Item, Kind, artifact_detail, encode_detail, record_detail
from efface.engine.catalog import Catalog
from efface.engine.slice import Slice
from efface.shard.writes.updates import body_of, revised, unembedded


def _with_job(artifact: Item, job: str) -> Item:
    return Item(replace(artifact.head, job=job), artifact.body)


def _marked(artifact: Item, **marks: bool) -> Item:
    body = body_of(artifact)
    detail = replace(artifact_detail(body.detail), **marks)
    return Item(artifact.head, replace(body, detail=encode_detail(detail)))


def _to_build(artifact: Item, recipe: str) -> Item:
    """In place of any embedding. One that was to make up for a lost vector is left to the build."""
    queued = _with_job(artifact, recipe)
    return _marked(queued, outdated=True) if is_embedded_again(artifact) and has_text(artifact) else queued


def is_embedded_again(artifact: Item) -> bool:
    """Whether its embedding is due after reembed or a retry. Under earlier releases it kept its vector meanwhile."""
    body = body_of(artifact)
    was_due = artifact_detail(body.detail).retried or any(chunk.vector for chunk in body.chunks)
    return artifact.head.job == EMBED and was_due


def early(artifact: Item) -> Item:
    return _marked(artifact, early=True)


def early_children(slice_: Slice, item: Item) -> list[Item]:
    """Those that went on without the vector that it is about to get, with their builds queued."""
    if item.head.kind is not Kind.ARTIFACT or any(chunk.vector for chunk in body_of(item).chunks):
        return []
    children = children_to_refresh(slice_, item.head.key, is_posted=False, embeds_first=True)
    return list(filter(_is_early, children))


def _is_early(artifact: Item) -> bool:
    return artifact_detail(body_of(artifact).detail).early


def _is_unfinished(artifact: Item) -> bool:
    """Whether its job is set aside, or a build is due or follows its embedding."""
    own = artifact_detail(body_of(artifact).detail)
    return artifact.head.job not in ("", EMBED) or own.behind or own.outdated


def places_to_embed(item: Item) -> list[int]:
    body = body_of(item)
    return unembedded(body.chunks, record_detail(body.detail)) if item.head.kind is Kind.RECORD else [0]


def embedded(item: Item, vectors: Mapping[int, bytes | None]) -> Item:
    """By the places of its chunks. One that a client has given a vector meanwhile keeps that."""
    body, due = body_of(item), vectors.keys() & places_to_embed(item)
    chunks = [replace(chunk, vector=vectors[at]) if at in due else chunk for at, chunk in enumerate(body.chunks)]
    if item.head.kind is Kind.ARTIFACT:
        own, item = artifact_detail(body.detail), Item(item.head, replace(body, chunks=chunks))
        job = own.recipe if own.behind else SET_ASIDE + own.recipe if own.outdated else ""
        return _with_job(_marked(item, outdated=False, retried=False, behind=False), job)
    detail = record_detail(body.detail)
    return revised(item, chunks, replace(detail, outdated=tuple(at for at in detail.outdated if at not in due)))


def built(old: Item, artifact: Item, next_build: str, embeds_first: bool = False) -> Item:
    [content] = body_of(artifact).chunks
    embedding = EMBED if content.text and content.vector is None else ""
    if embedding and old.body and old.body.chunks and artifact_detail(old.body.detail).outdated:
        artifact = _marked(artifact, retried=True, outdated=bool(next_build and not embeds_first))
    if embeds_first and embedding:
        return _with_job(_marked(artifact, behind=True), EMBED)
    return _with_job(artifact, next_build or embedding)


def set_aside(item: Item, place: int) -> Item:
    if item.head.kind is Kind.ARTIFACT:
        own, job = artifact_detail(body_of(item).detail), item.head.job
        if own.behind and job == EMBED:
            return _with_job(_marked(item, behind=False), own.recipe)
        if own.outdated and job != EMBED and (embedding := to_embed(item)):
            return embedding
        return _with_job(item, SET_ASIDE + (own.recipe if own.outdated else job))
    body = body_of(item)
    detail = record_detail(body.detail)
    places = {*detail.set_aside, *({place} & set(places_to_embed(item)))}
    return revised(item, body.chunks, replace(detail, set_aside=tuple(sorted(places))))


def has_failed_build(artifact: Item) -> bool:
    """Whether its build has struck out, and will be set aside once its text has been embedded."""
    own = artifact_detail(body_of(artifact).detail)
    return artifact.head.job == EMBED and own.outdated and not own.behind


def taken_back(item: Item) -> Item:
    """With all that was set aside in it queued again. A record is marked, so that what descends from it follows."""
    if item.head.kind is Kind.ARTIFACT:
        if has_failed_build(item):
            return _marked(item, behind=True)
        marked = _marked(item, retried=True) if item.head.job == SET_ASIDE + EMBED else item
        return _with_job(marked, item.head.job.removeprefix(SET_ASIDE))
    body = body_of(item)
    detail = replace(record_detail(body.detail), set_aside=(), unreported=True, retried=item.head.seqno)
    return revised(item, body.chunks, detail)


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
    return (to_refresh(slice_, artifact) if is_behind else None) or taken_back(artifact)


def to_embed(artifact: Item) -> Item | None:
    """In place of any build. None if it has no text."""
    return _with_job(artifact, EMBED) if has_text(artifact) else None


def can_refresh(catalog: Catalog, artifact: bytes) -> bool:
    """Whether it has a recipe, and no build is due. Without content, that is one whose first build is set aside."""
    return (
        artifact in catalog.recipes
        and catalog.waiting.get(artifact) in (None, EMBED)
        and (artifact in catalog.set_aside or catalog.readable(artifact) is not None)
    )


def to_refresh(slice_: Slice, artifact: Item) -> Item | None:
    """With a build queued, since an input has changed. Its content is served until that is done."""
    key, catalog = artifact.head.key, slice_.catalog
    return _to_build(artifact, catalog.recipes[key]) if can_refresh(catalog, key) else None


def children_to_refresh(slice_: Slice, artifact: bytes, is_posted: bool, embeds_first: bool = False) -> list[Item]:
    """Of an artifact that is about to get new content. Any of them may have gone on without it, if it has none now.

    A child that was made from the content that a post replaces stays as it is, unless it lacked its vector, or the post
    takes the place of a build or of an embedding that is set aside.
    With `embeds_first`, one that waits for its embedding is built when that has ended.
    """
    catalog = slice_.catalog
    children = [child for child in catalog.children.get(artifact, ()) if can_refresh(catalog, child)]
    if children and is_posted and catalog.readable(artifact) and not _is_unfinished(slice_.stored(artifact)):
        children = [
            child
            for child in children
            if catalog.set_aside.get(child) == catalog.recipes[child] or _is_early(slice_.stored(child))
        ]
    return [
        _marked(slice_.stored(child), behind=True)
        if embeds_first and catalog.waiting.get(child) == EMBED
        else _to_build(slice_.stored(child), catalog.recipes[child])
        for child in children
    ]
