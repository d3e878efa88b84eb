"""The item: the one unit that is admitted, stored, replicated, snapshotted and purged.

Its head holds lineage and no personal data. Its body holds the ids and the content.
"""

from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.versions import since

EMBED = "embed"
SET_ASIDE = "\0"  # before the recipe of a job that has failed too often, and is no longer offered


class Kind(IntEnum):
    RECORD = 1
    ARTIFACT = 2
    REMOTE_RECORD = 3  # stands for a record of another shard, so that artifacts here can name it
    WATERMARK = 4  # a slice's own note: how far the nightly job has come


class Head(Struct, array_like=True, frozen=True, gc=False):
    key: bytes  # the digest of the id, until a redaction gives the record another
    kind: Kind
    seqno: int = 0  # rises with every change by a primary, and is never used again for this tenant and shard
    version: int = 0  # what clients see; 0 for an artifact that has never been built
    number: int = 0  # how lineage names a record or source; never used again for this tenant and shard
    subjects: bytes = b""  # concatenated digests
    sources: bytes = b""  # an artifact's lineage (engine/lineage/sources.py)
    chunks: int = 0  # how many the item has, or had when it was purged
    job: str = ""  # the recipe of the job that this item waits for
    purged: bool = False  # an erasure took the content; the head stays so that the id cannot be reused unseen
    # A client has deleted it. A record is then a *marker*: alive to lineage and erasures, and absent to every read.
    deleted: bool = False

    @property
    def is_lost(self) -> bool:
        """A marker that only keeps the subjects of a record which a loss has taken. Events find the record absent."""
        return self.deleted and not self.version and self.kind is Kind.RECORD


class NextVector(NamedTuple):
    """A chunk's vector of the model that its tenant is changing to with `keep_serving` (engine/next_vectors.py)."""

    model_at: int  # of the chunk's own `vector`
    version: int  # as in `NextModel`
    vector: bytes  # empty if no worker could embed the chunk


class Chunk(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    text: str
    vector: bytes | None = None  # little-endian float32 of length 1
    # The tenant's `model_at` when it was written (engine/renewal.py). A second vector shares this field, so that other
    # chunks take no byte for it, and the one comparison that finds an earlier model finds that too.
    model: int | NextVector = 0

    @property
    def model_at(self) -> int:
        return self.model if isinstance(self.model, int) else self.model.model_at

    @property
    def next(self) -> NextVector | None:
        return None if isinstance(self.model, int) else self.model

    def with_next(self, version: int, vector: bytes | None) -> "Chunk":
        model_at = self.model_at
        return Chunk(self.text, self.vector, model_at if vector is None else NextVector(model_at, version, vector))

    def vector_of(self, version: int) -> bytes | None:
        """Of a chunk as it is stored, where the vector of a model that was once the next may still be the second."""
        return self.model.vector if not isinstance(self.model, int) and self.model.version == version else self.vector


class Body(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    id: str
    label: str  # the `kind` of its search hits: "chunk" for a record
    chunks: list[Chunk]
    detail: bytes  # an encoded RecordDetail, ArtifactDetail or RemoteDetail
    revision: int | None = None  # a record's place in its source's own order, if a write has given one


class Item(Struct, array_like=True, frozen=True, gc=False):
    head: Head
    body: Body | None


# Which clients' writes have changed an item: the shard, seqno and digest of each. See shard/writes/fence.py.
Writes = tuple[tuple[int, int, bytes], ...]
# For each loss since which a record has been written: when it was last written before, as a version; the parts that
# it has been given since, or None for all; and the term of the first such write. See shard/writes/given_parts.py.
Forks = tuple[tuple[int, tuple[int | str, ...] | None, int], ...]


class Cascade(NamedTuple):
    """A record's last deletion with `cascade` (shard/jobs/cascading.py)."""

    version: int
    is_unswept: bool = True  # the artifacts of this shard have yet to follow it
    is_untold: bool = False  # the other shards that may cite the record have yet to hear of it


class RecordDetail(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    subjects: list[str]
    suggest: list[str]
    meta: bytes  # a JSON object with sorted keys
    # The position of the last loss that a write has made up for, negated while only repeats have. A tuple says nothing:
    # earlier releases filled this place with one.
    loss: int | tuple[int, ...] = ()
    rewritten: int = 0  # the last version that changed or dropped a chunk's text
    unreported: bool = False  # the artifacts that descend from it have yet to be queued for that
    outdated: tuple[int, ...] = ()  # the chunks whose vector serves only until a job has made another
    set_aside: tuple[int, ...] = ()  # the chunks that no worker could embed
    writes: Writes = ()
    begun: bytes = b""  # unused: earlier releases marked a write here that had put only its subjects
    # Until it is reported: its seqno just before a chunk that was set aside was taken back. Earlier releases may have
    # negated it.
    retried: int = 0
    write_size: int = 0  # while it waits to be embedded: how many records its write had, if they were few
    pending: bytes = b""  # the encoded draft of a write that has stored only its subjects (shard/writes/pending.py)
    deleted_ms: int = 0  # of a marker: the cluster's `clock_ms` when it was written. Up to 0.2.0, the time of day
    # Of an old marker with no descendant: the log's position, and the last snapshot's number, when that was found.
    stamp: tuple[int, int] = (0, 0)
    redactor: str = ""  # under a key that a redaction has made: the id of its token (shard/writes/redacting.py)
    birth: int = 0  # the last loss before it was created, in a tenant that has had a custodian (row_keys.py)
    revived: bool = False  # written again after its deletion, and the nightly job has yet to see that it has a summary
    stamps: bytes = b""  # the order of its parts, unless one event has set them all (shard/writes/drafts.py)
    life: int = 0  # how often it was revived or deleted anew as a marker, in a tenant with outside rows (row_keys.py)
    united_from: int = 0  # of a version that a restore has made of several: the last of those (folders/forks.py)
    rewritten_revision: int | None = None  # its revision when it was created, or text was last changed or dropped
    # Of a marker whose record was written again, in a write that a loss has taken: the version of the deletion.
    undone: int = 0
    # If `rewritten` only allows for a lost edit: a range of the versions before that loss whose text still stands.
    same_text: tuple[int, int] = (0, 0)
    forks: Forks = ()
    awaits_text: bool = False  # a loss has taken its text, and no write has set that since. Builds leave it out
    cascade: Annotated[Cascade | None, since(7)] = None  # it stays when the record is written again
    aliases: Annotated[bytes, since(7)] = b""  # of a hidden record: their digests (base/aliases.py)
    aliases_revision: Annotated[int, since(7)] = 0


class RemoteDetail(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    """Left out while it has nothing to say."""

    rewritten: int = 0
    unreported: bool = False  # as in its record, until this shard has queued the artifacts
    rewritten_revision: int = 0
    undone: int = 0
    same_text: tuple[int, int] = (0, 0)
    awaits_text: bool = False
    cascade: Annotated[Cascade | None, since(7)] = None


class ArtifactDetail(Struct, array_like=True, frozen=True, gc=False, omit_defaults=True):
    recipe: str
    records: bytes | None  # encoded numbers of the parent records; None when its lineage lists exactly those
    artifacts: list[tuple[bytes, int]]  # the key and version of each parent artifact
    read: int = 0  # the sum of the parent records' versions. They only rise, so it differs once any has changed
    order: bytes = b""  # the declared order, as 16-bit places in the records by number and then the artifacts
    writes: Writes = ()
    # With the head's `job`, the stored form of the job's state. Only job_states.py reads and writes these.
    outdated: bool = False
    retried: bool = False
    behind: bool = False
    early: bool = False
    meta: bytes = b""  # JSON, as it was last posted; a build keeps it, and an erasure of any ancestor takes it
    ancestors_since: int = 0  # if not 0, its lineage has every living record of its versions from this one on
    awaited: bytes = b""  # encoded numbers of the parent records that its last build lacked (shard/jobs/awaiting.py)
    is_sound: bool = False  # release 0.2.0 did not make this version. Set only where that matters (engine/old_meta.py)
    namesakes: bytes = b""  # the digests of the people after whom it is named (engine/namesakes.py)
    # The seqno of the recovery record of a later post, if a loss has taken that (shard/jobs/fates.py).
    superseded_at: int = 0
    # A deletion took its content, and it stays only for such a post, its own or a parent's.
    is_placeholder: bool = field(name="is_vacant", default=False)
    posted_over: bytes = b""  # of posted content with a recipe: the terms of `read` (shard/writes/posted_versions.py)
    # Their ids by their digests. An id is empty if a loss has taken it (shard/writes/artifact_subjects.py).
    subjects: Annotated[dict[bytes, str], since(7)] = {}
    kept_keys: Annotated[bytes, since(7)] = b""  # the digests of keys that builds give back (shard/jobs/kept_meta.py)
    posted_s: Annotated[int, since(7)] = 0  # of one without a recipe: the minute of its last post, in Unix time
    posted_at: Annotated[int, since(8)] = 0  # with `kept_keys`, where aliases are used: its post's log position


encode_detail = msgspec.msgpack.Encoder().encode
record_detail = msgspec.msgpack.Decoder(RecordDetail).decode
source_detail = msgspec.msgpack.Decoder(RemoteDetail).decode
artifact_detail = msgspec.msgpack.Decoder(ArtifactDetail).decode


def outline_of(artifact: Body) -> Body:
    """All that outlives an erasure of an ancestor. Nobody can tell whether its `meta` quotes that one, so it goes."""
    detail = replace(artifact_detail(artifact.detail), meta=b"")
    return Body(artifact.id, artifact.label, [], encode_detail(detail))


def placeholder_outline(superseded_at: int) -> Body:
    """All that an artifact whose later post was lost needs to stay its children's parent. It has not even a name."""
    return Body(
        "", "", [], encode_detail(ArtifactDetail("", None, [], superseded_at=superseded_at, is_placeholder=True))
    )


def names_of(artifact: Body) -> tuple[str, str, str]:
    """Its id, kind and recipe: all of its outline that a client has written."""
    return artifact.id, artifact.label, artifact_detail(artifact.detail).recipe


def namesakes_of(artifact: Body) -> list[bytes]:
    return list(unpack(artifact_detail(artifact.detail).namesakes))


def has_words(artifact: Item) -> bool:
    """Whether it holds more than its outline."""
    return bool((body := artifact.body) and (body.chunks or artifact_detail(body.detail).meta))
