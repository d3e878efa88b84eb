"""Items and shelves for the storage tests."""

import hashlib
import random

from msgspec.structs import fields

from efface.base.disk import Disk
from efface.base.items import Body, Chunk, Head, Item, Kind
from efface.engine.lineage.encoding import encode
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frame_columns import FrameColumns
from efface.engine.storage.index_frames import IndexFrame
from efface.engine.storage.manifest import Listing
from efface.engine.storage.segment_store import SegmentStore, Stored
from efface.engine.storage.survey import Framed

FOLDER = "shards/0/tenant"
KEY = bytes(range(32))
PLAIN = Cipher(None, random.Random(0).randbytes)


def digest(name: object) -> bytes:
    return hashlib.blake2b(str(name).encode(), digest_size=16).digest()


def marker(number: int, seqno: int) -> bytes:
    """Bytes that are in every chunk of this version of a record, and nowhere else."""
    return f"<{number}@{seqno}>".encode()


def record(number: int, seqno: int = 1, chunks: int = 2, dim: int = 8, subjects: int = 1) -> Item:
    people = b"".join(digest(f"person {number} {index}") for index in range(subjects))
    text = marker(number, seqno).decode()
    content = [Chunk(f"{text} é {index}", (digest(text + str(index)) * dim)[: 4 * dim]) for index in range(chunks)]
    head = Head(digest(number), Kind.RECORD, seqno, seqno, number, people, chunks=chunks)
    return Item(head, Body(f"record-{number}-", "chunk", content, text.encode()))


def summary(name: str, sources: list[int]) -> Item:
    head = Head(digest(name), Kind.ARTIFACT, 1, 1, sources=encode(sources), chunks=1, job="recipe")
    return Item(head, Body(name, "summary", [Chunk(f"summary {name}")], b""))


def purged(item: Item) -> Item:
    head = item.head
    return Item(Head(head.key, head.kind, head.seqno + 1, head.version, head.number, purged=True), None)


Reopened = tuple[SegmentStore, dict[bytes, Item]]


def reopen(disk: Disk, cipher: Cipher = PLAIN, listing: Listing | None = None) -> Reopened:
    segment_store = SegmentStore(disk, FOLDER, cipher, listing=listing)
    loaded = [item for item, _ in segment_store.load()]
    items = {item.head.key: item for item in loaded}
    assert len(items) == len(loaded)
    return segment_store, items


def index_marker(number: int, seqno: int) -> bytes:
    """Bytes that are in the index frame of this version of a record, and nowhere else."""
    return f"[{number}#{seqno}]".encode()


def frames_of(items: list[Item]) -> list[IndexFrame | None]:
    def frame_of(head: Head) -> IndexFrame:
        words = index_marker(head.number, head.seqno)
        return IndexFrame(head.key, head.seqno, head.version, 8, b"", bytes(12 * head.chunks), words, b"")

    return [frame_of(item.head) if item.body and item.body.chunks else None for item in items]


def each_frame(columns: FrameColumns) -> list[IndexFrame]:
    def column(name: str, kind: type) -> list:
        if kind is int:
            return columns.numbers(name).tolist()
        some = dict(columns.each(name))
        assert b"".join(some.values()) == columns.joined(name)
        return [some.get(at, b"") for at in range(len(columns))]

    return list(map(IndexFrame, *(column(field.name, field.type) for field in fields(IndexFrame))))


def steps_of(store: SegmentStore, disk: Disk) -> list[Stored | Framed]:
    return [
        step
        for segment in store.loader.begin()
        for step in store.loader.load_segment(segment, store.loader.survey(segment, store.loader.read_front(segment)))
    ]


def reopen_quickly(disk: Disk, cipher: Cipher = PLAIN, listing: Listing | None = None) -> Reopened:
    """As `reopen`, with the heads that the index frames give."""
    store, items = SegmentStore(disk, FOLDER, cipher, listing=listing), []
    for step in steps_of(store, disk):
        is_framed = isinstance(step, Framed)
        items += [Item(head, store.get(head.key).body) for head in step.heads.each()] if is_framed else [step[0]]
    assert len(by_key(items)) == len(items)
    return store, by_key(items)


def by_key(items: list[Item]) -> dict[bytes, Item]:
    return {item.head.key: item for item in items}


def segment_paths(disk: Disk) -> list[str]:
    return [f"{FOLDER}/{name}" for name in disk.listdir(FOLDER)]


def contents(disk: Disk) -> bytes:
    return b"".join(disk.read_file(path) or b"" for path in segment_paths(disk))
