"""The people whom an artifact names as its subjects.

Each counts as a namesake (engine/namesakes.py), so her erasure takes the artifact at once and for good. Her hidden
record is in its lineage but not among its parents, so that erasure reaches its descendants, and no build reads it.
A recovery record has them too, since a restore may bring back a version from before she was named.
"""

from msgspec.structs import replace

from efface.base.digests import united, unpack
from efface.base.hidden_records import hidden_key
from efface.base.items import Head, Item, artifact_detail
from efface.bundle.recovery_records import Did, RecoveryRecord
from efface.engine.catalog import Catalog
from efface.engine.door import last_stub
from efface.engine.lineage.encoding import Numbers
from efface.engine.lineage.sources import declared_records
from efface.engine.slice import Slice
from efface.shard.calls import ArtifactDraft
from efface.shard.replication.primary import Primary
from efface.shard.writes import hidden
from efface.shard.writes.citing import with_records
from efface.shard.writes.updates import body_of, with_detail

PEOPLE_A_CALL = 2048


def first_drafts(drafts: list[ArtifactDraft]) -> list[ArtifactDraft]:
    """As many as one call takes on."""
    count = 0
    for at, draft in enumerate(drafts):
        if (count := count + len(draft.subjects)) > PEOPLE_A_CALL:
            return drafts[: max(at, 1)]
    return drafts


def people_of(primary: Primary, drafts: list[ArtifactDraft]) -> hidden.People:
    """Of the drafts that name nobody who is erased."""
    erased = primary.replica.context.door.erased_people([person for draft in drafts for person in draft.subjects])
    return dict(pair for draft in drafts if erased.isdisjoint(draft.subjects) for pair in draft.subjects.items())


def with_earlier(slice_: Slice, draft: ArtifactDraft) -> ArtifactDraft:
    """With the subjects of the stored artifact, unless that is deleted or has gone with an erasure."""
    catalog = slice_.catalog
    if draft.deleted or draft.key not in catalog.with_subjects or not catalog.has_future(draft.key):
        return draft
    earlier = artifact_detail(body_of(slice_.stored(draft.key)).detail).subjects
    if slice_.context.door.erased_people(list(earlier)):  # it only awaits its purge
        return draft
    return replace(draft, subjects=earlier | draft.subjects)


def gained_by(slice_: Slice, draft: ArtifactDraft) -> hidden.People:
    """Those whom the draft adds to a stored artifact."""
    if not (draft.subjects and draft.key in slice_.catalog.heads and slice_.catalog.has_future(draft.key)):
        return {}
    earlier = artifact_detail(body_of(slice_.stored(draft.key)).detail).subjects
    return {person: name for person, name in draft.subjects.items() if person not in earlier}


def hidden_numbers(catalog: Catalog, people: hidden.People) -> Numbers:
    numbers = catalog.living(map(hidden_key, people))[1]
    return numbers.compress(numbers)


def naming_by(post: Head, people: hidden.People, seqno: int) -> RecoveryRecord:
    """The seqno is below the post's, and above that of any version which lacks one of them."""
    return RecoveryRecord(post.key, Did.NAME_SUBJECTS, post.version, b"".join(people), (seqno,))


def naming_again(artifact: Item) -> RecoveryRecord:
    return naming_by(artifact.head, artifact_detail(body_of(artifact).detail).subjects, artifact.head.seqno - 1)


def regained(primary: Primary, slice_: Slice, naming: RecoveryRecord) -> list[Item]:
    """What to store, once a loss has brought back a version from before this recovery record."""
    if not slice_.catalog.has_future(naming.key):
        return []
    old, people = slice_.stored(naming.key), dict.fromkeys(unpack(naming.subjects or b""), "")
    if not people or slice_.context.door.erased_people(list(people)):
        return [last_stub(slice_, Item(old.head, None))]
    detail, (records, numbers) = artifact_detail(body_of(old).detail), remade_records(primary, slice_, people)
    named = with_detail(old, subjects=people | detail.subjects, namesakes=united(detail.namesakes, b"".join(people)))
    return [*records, descending_from(primary, slice_, named, numbers)]


def remade_records(primary: Primary, slice_: Slice, people: hidden.People) -> tuple[list[Item], list[int]]:
    """The hidden records that a loss has taken, and the numbers of all."""
    records = hidden.made(primary, slice_, dict.fromkeys(hidden.lacking(slice_, people), ""), {})
    return records, [*hidden_numbers(slice_.catalog, people).tolist(), *(record.head.number for record in records)]


def descending_from(primary: Primary, slice_: Slice, artifact: Item, numbers: list[int]) -> Item:
    """With these hidden records in its lineage."""
    body = with_detail(artifact, records=declared_records(artifact)).body
    return Item(replace(artifact.head, sources=with_records(primary, slice_, artifact.head, numbers)), body)
