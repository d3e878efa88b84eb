"""Gives the artifacts that wait, for a rebuild or for a parent, the new version of each record that was redacted.

A redacted version has a new number. It takes the old one's place among an artifact's declared parents, and joins its
sources, so that a later erasure of the record reaches the artifact even if no worker has come by then. That is done
before a build is handed out, and before any replica signs for the redaction. It waits for no other shard.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from efface.base.digests import unpack
from efface.base.items import Body, Head, Item, Kind
from efface.base.tasks import paced
from efface.engine.door import artifact_stub
from efface.engine.lineage.sources import parent_numbers
from efface.engine.slice import Slice
from efface.shard.jobs import changes
from efface.shard.replication.primary import Primary
from efface.shard.writes.citing import with_records
from efface.shard.writes.parents import renumbered

ARTIFACTS_A_STEP = 8


async def reparent_all(primary: Primary, slice_: Slice, erasures: bytes) -> None:
    """The artifacts that any redactions among these erasures have reached."""
    catalog, state = slice_.catalog, primary.state
    if catalog.recipes and state.tenants[slice_.tenant].redacted_at:
        retired = slice_.context.door.logged.redactions.taken_by(list(unpack(erasures)), state.position)
        heads = filter(None, map(catalog.heads.get, unpack(b"".join(retired.values()))))
        reached = catalog.lineage.reached([head.number for head in heads])
        async for artifacts in paced(catalog.parents_first(sorted(reached)), ARTIFACTS_A_STEP):
            for artifact in artifacts:
                reparent(primary, slice_, artifact)


def reparent(primary: Primary, slice_: Slice, artifact: bytes) -> None:
    catalog = slice_.catalog
    is_waiting = artifact in catalog.awaiting or (artifact in catalog.recipes and not catalog.alive(artifact))
    if not (is_waiting and primary.state.tenants[slice_.tenant].redacted_at):
        return
    item = slice_.stored(artifact)
    if not (redacted := slice_.redacted(parent_numbers(item))):
        return
    keys = {number: last.key for number, last in redacted.items() if not last.is_deletion}
    _add_remote_records(primary, slice_, dict.fromkeys(keys.values()))
    numbers = {old: head.number for old, key in keys.items() if (head := catalog.heads.get(key)) and head.number}
    changed = renumbered(item, numbers)
    if not catalog.alive(artifact):
        sources = with_records(primary, slice_, item.head, numbers.values())
        changed = artifact_stub(slice_, Item(replace(item.head, sources=sources), changed.body))
    if changed != item:
        changes.store(primary, slice_, [changed])


def _add_remote_records(primary: Primary, slice_: Slice, keys: Iterable[bytes]) -> None:
    """The log has their subjects. No record has this version, so a build replaces each with its shard's description."""
    state, heads = primary.state, slice_.catalog.heads
    lacking = {
        key: b"" for key in keys if key not in heads and state.tenants[slice_.tenant].shard_of(key) != slice_.shard
    }
    for key, subject, _ in slice_.context.door.logged.subjects(list(lacking), state.position):
        lacking[key] += subject
    if lacking:
        remote = (Head(key, Kind.REMOTE_RECORD, version=1, subjects=subjects) for key, subjects in lacking.items())
        numbered = enumerate(remote, primary.last_number(slice_) + 1)
        changes.store(primary, slice_, [Item(replace(head, number=n), Body("", "", [], b"")) for n, head in numbered])
