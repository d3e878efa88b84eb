"""What a stored artifact says of where it came from. journal/lineage-depth.md has the reasons for this form.

A *lineage* lists parent records by number, and *cites* the lineages that its parent artifacts had when they were read.
A citation is a *ref*: an artifact's key and a hash of the lineage. So a ref always means the same ancestors, and
citations form no cycle.

`Head.sources` holds the artifact's current lineage, and then the *retained* ones: those of earlier versions that other
artifacts still cite. Earlier releases listed all ancestors as records, which is read as a lineage that cites nothing.
"""

from collections.abc import Iterator, Sequence
from hashlib import blake2b

import msgspec
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Item, artifact_detail
from efface.engine.lineage.encoding import Numbers, decode

Ref = bytes

_HASH_BYTES = 12
_REF_BYTES = DIGEST_BYTES + _HASH_BYTES
_LIST = b"\2"  # the first byte of a list of lineages. That of a bare set of records is 1


class Lineage(Struct, array_like=True, frozen=True, gc=False):
    records: bytes = b""  # encoded numbers
    citations: bytes = b""  # refs in rising order, end to end
    read_at: tuple[int, ...] = ()  # for each citation, a seqno at which its artifact held it. The ref ignores these

    def __bool__(self) -> bool:
        return bool(self.records or self.citations)

    def ref(self, artifact: bytes) -> Ref:
        content = len(self.records).to_bytes(4) + self.records + self.citations
        return artifact + blake2b(content, digest_size=_HASH_BYTES).digest()

    def cited(self) -> list[Ref]:
        return [self.citations[at : at + _REF_BYTES] for at in range(0, len(self.citations), _REF_BYTES)]


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(list[Lineage]).decode


def lineage_of(records: bytes, read_at: dict[Ref, int]) -> Lineage:
    refs = sorted(read_at)
    return Lineage(records, b"".join(refs), tuple(map(read_at.__getitem__, refs)))


def key_of(ref: Ref) -> bytes:
    return ref[:DIGEST_BYTES]


def pack(current: Lineage, retained: Sequence[Lineage] = ()) -> bytes:
    return _LIST + _encode([current, *retained]) if current.citations or retained else current.records


def unpack(sources: bytes) -> list[Lineage]:
    """The current lineage comes first, and may be empty. Raises ValueError if `pack` did not make the bytes."""
    if not sources.startswith(_LIST):
        return [Lineage(sources)]
    try:
        return _decode(memoryview(sources)[1:]) or [Lineage()]
    except msgspec.DecodeError:
        raise ValueError("an artifact's lineage cannot be read") from None


def by_ref(artifact: bytes, sources: bytes) -> dict[Ref, Lineage]:
    """In the order of `unpack`."""
    return {lineage.ref(artifact): lineage for lineage in unpack(sources)}


def current_ref(artifact: bytes, sources: bytes) -> Ref:
    return unpack(sources)[0].ref(artifact)


def cited_in(sources: bytes) -> Iterator[Ref]:
    return (ref for lineage in unpack(sources) for ref in lineage.cited())


def for_stub(sources: bytes, is_erased: bool) -> bytes:
    """What an artifact keeps when it goes for good. Its children may live on, unless its lineage `is_erased`."""
    return pack(Lineage(), list(filter(None, unpack(sources)[is_erased:])))


def retaining(sources: bytes, others: bytes) -> bytes:
    """With all the lineages of another version of the artifact."""
    held = by_ref(b"", sources)
    current, *retained = *held.values(), *(its for ref, its in by_ref(b"", others).items() if its and ref not in held)
    return pack(current, retained)


def declared_records(artifact: Item) -> bytes:
    declared = artifact_detail(artifact.body.detail).records if artifact.body else None
    return unpack(artifact.head.sources)[0].records if declared is None else declared


def parent_numbers(artifact: Item) -> Numbers:
    """The numbers of the records that it names as parents, dead ones too."""
    return decode(declared_records(artifact))
