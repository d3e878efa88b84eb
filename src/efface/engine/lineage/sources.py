"""What an artifact's head says of where it came from. journal/lineage-depth.md has the reasons for this form.

A *lineage* lists parent records by number, and *cites* the lineages that its parent artifacts had when they were read.
It never changes. Its name is a seqno from when it was first stored, so it is later than all that it cites.

`Head.sources` holds the artifact's lineage, and then its earlier ones that other artifacts still cite. So an artifact
is replaced in one write, and its children keep their ancestors whichever of its later versions a replica holds.
"""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec import Struct

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Head, Item, artifact_detail
from efface.engine.lineage.encoding import Numbers, decode

Ref = bytes  # an artifact's key, and the name of one of its lineages
REF_BYTES = DIGEST_BYTES + 8

_FORMAT = b"\2"  # earlier releases stored one set of numbers, of all ancestors, whose first byte is 1


class Lineage(Struct, array_like=True, frozen=True, gc=False):
    name: int = 0  # 0 for one that nothing may cite
    records: bytes = b""  # encoded numbers
    parents: bytes = b""  # refs, end to end

    def ref(self, key: bytes) -> Ref:
        return key + self.name.to_bytes(REF_BYTES - DIGEST_BYTES)

    def cited(self) -> list[Ref]:
        return [self.parents[at : at + REF_BYTES] for at in range(0, len(self.parents), REF_BYTES)]


_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(list[Lineage]).decode


def key_of(ref: Ref) -> bytes:
    return ref[:DIGEST_BYTES]


def name_of(ref: Ref) -> int:
    return int.from_bytes(ref[DIGEST_BYTES:])


def pack(lineages: Sequence[Lineage]) -> bytes:
    return _FORMAT + _encode(lineages)


def unpack(sources: bytes) -> list[Lineage]:
    """The current one comes first. Raises ValueError if the bytes are not laid out as `pack` does."""
    if not sources.startswith(_FORMAT):
        return [Lineage(0, sources)]
    try:
        return _decode(memoryview(sources)[1:]) or [Lineage()]
    except msgspec.DecodeError:
        raise ValueError("an artifact's lineage cannot be read") from None


def parents_first(heads: Iterable[Head]) -> list[tuple[Lineage, Head, bool]]:
    """All their lineages, each with whether it is its artifact's current one."""
    found = [(each, head, not at) for head in heads for at, each in enumerate(unpack(head.sources))]
    return sorted(found, key=lambda one: one[0].name)


def only_earlier(sources: bytes) -> bytes:
    """For an artifact that is gone for good. What was made from its earlier versions may live on."""
    earlier = unpack(sources)[1:]
    return pack([Lineage(), *earlier]) if earlier else b""


def outliving(sources: bytes) -> bytes:
    """For an artifact that has lost its content, though perhaps no ancestor, so that its children may live on."""
    current, *earlier = unpack(sources)
    return pack([Lineage(0, current.records, current.parents), current, *earlier]) if current.name else sources


def parent_numbers(artifact: Item) -> Numbers:
    """Of the records that it names itself, dead ones too."""
    declared = artifact_detail(artifact.body.detail).records if artifact.body else None
    return decode(unpack(artifact.head.sources)[0].records if declared is None else declared)
