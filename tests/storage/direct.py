"""One store's part of what the engine does for groups of slices."""

from efface.engine.heads import Heads
from efface.engine.storage.inspect import Findings, Inspection
from efface.engine.storage.layout import pack_stubs
from efface.engine.storage.segment_store import SegmentStore


async def inspect(*given, bytes_per_s=None, notes=None, **named) -> Findings:
    await (inspection := Inspection(*given, notes=notes, **named)).run(bytes_per_s)
    if notes:
        notes.known = inspection.known
    return inspection.findings


def put_stubs(store: SegmentStore, stubs: Heads) -> None:
    store.put_stubs(store._table.add(stubs.keys), pack_stubs(stubs, store._cipher))
