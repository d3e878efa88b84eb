"""Lets a subject that an artifact gains reach its earlier versions and what was made from them, as a record's does.

Before the post is stored, the log has the gain (base/gains.py), for the snapshots and for a shard that goes back. Then
her hidden record enters the lineage of each descendant, so that her erasure takes them in the ordinary way.
"""

from msgspec.structs import replace

from efface.base.gains import gain_key, seqno_in
from efface.base.hidden_records import hidden_key
from efface.base.items import Item
from efface.base.tasks import paced
from efface.cluster.control import commands as c
from efface.engine.door import artifact_stub
from efface.engine.slice import STEP_ITEMS, Slice
from efface.shard.jobs import changes
from efface.shard.replication.primary import Primary
from efface.shard.writes import hidden
from efface.shard.writes.artifact_subjects import descending_from, hidden_numbers, remade_records

ARTIFACTS_A_STEP = 8

Unreached = dict[bytes, list[bytes]]  # by artifact, the people whom its lineage lacks


def is_passed_down(slice_: Slice, artifact: bytes, people: hidden.People, logged_below: int) -> bool:
    return slice_.catalog.heads[artifact].seqno < logged_below and not _unreached(slice_, artifact, list(people))


async def pass_down(primary: Primary, slice_: Slice, artifact: bytes, people: hidden.People) -> int:
    """Their hidden records must be stored. Returns the seqno that it has logged. A build meanwhile may undo a part."""
    tenant, below, packed = slice_.tenant, primary.last_seqno(slice_) + 1, b"".join(people)
    due = _unreached(slice_, artifact, list(people))
    gain = c.LogSubjects(tenant, {gain_key(artifact): packed, gain_key(artifact, below): packed})
    await primary.control.bundled(await primary.propose(gain))

    def change(slice_: Slice, item: Item) -> Item | None:
        if item.head.seqno >= below or hidden.lacking(slice_, people):
            return None
        return descending_from(primary, slice_, item, hidden_numbers(slice_.catalog, people).tolist())

    await changes.change_all(primary, tenant, due, change)
    return below


def _unreached(slice_: Slice, artifact: bytes, people: list[bytes]) -> list[bytes]:
    """The living descendants, of any of its versions, whose lineage lacks one of their hidden records."""
    catalog = slice_.catalog
    if not (below := catalog.lineage.made_from(artifact, catalog.children) - {artifact}):
        return []
    numbers = catalog.living(map(hidden_key, people))[1].tolist()
    reached = below.intersection(*(catalog.lineage.reached([number]) if number else () for number in numbers))
    return sorted(filter(catalog.alive, below - reached))


async def forgotten_gains(primary: Primary) -> dict[bytes, Unreached]:
    """By tenant, in a shard that has gone back. It goes by seqnos, so it must come before anything is changed."""
    found = dict[bytes, Unreached]()
    for slice_ in [one for one in primary.replica.slices() if one.catalog.artifact_keys]:
        is_first = slice_.shard in primary.state.tenants[slice_.tenant].shards[:1]
        if unreached := await (_forgotten_in if is_first else _summaries_posted_over)(primary, slice_):
            found[slice_.tenant] = unreached
    return found


async def _summaries_posted_over(primary: Primary, slice_: Slice) -> Unreached:
    found = Unreached()
    async for keys in paced(list(slice_.catalog.recipes), STEP_ITEMS):
        summaries = {gain_key(key): key for key in keys}
        for gain, person, _ in slice_.context.door.logged.subjects(list(summaries), primary.state.position):
            found.setdefault(summaries[gain], []).append(person)
    return found


async def _forgotten_in(primary: Primary, slice_: Slice) -> Unreached:
    logged, position, heads = slice_.context.door.logged, primary.state.position, slice_.catalog.heads
    found = Unreached()
    async for keys in paced(list(slice_.catalog.children), STEP_ITEMS):
        parents = {gain_key(key): key for key in keys}
        async for [(gain, person, _)] in paced(logged.subjects(list(parents), position), 1):
            if due := _unreached(slice_, parents[gain], [person]):
                below = max(seqno_in(key) for key, _, _ in logged.records([person], position) if gain_key(key) == gain)
                for key in (key for key in due if heads[key].seqno < below):
                    found.setdefault(key, []).append(person)
    return found


async def regain(primary: Primary, tenant: bytes, unreached: Unreached) -> None:
    """Each takes the seqno after its own, so that a later post in an old folder still outranks it."""
    if primary.state.tenants[tenant].gone:
        return
    async for keys in paced(primary.slice(tenant).catalog.parents_first(unreached), ARTIFACTS_A_STEP):
        for key in keys if not primary.state.tenants[tenant].gone else ():
            if (slice_ := primary.slice(tenant)).catalog.alive(key):
                primary.adopt(tenant, _regained(primary, slice_, slice_.stored(key), dict.fromkeys(unreached[key], "")))


def _regained(primary: Primary, slice_: Slice, old: Item, people: hidden.People) -> list[Item]:
    if slice_.context.door.erased_people(list(people)):
        return [_numbered(old.head.seqno + 1, artifact_stub(slice_, old))]
    records, numbers = remade_records(primary, slice_, people)
    new = descending_from(primary, slice_, old, numbers)
    after = enumerate(records, primary.last_seqno(slice_) + 1)
    return [*(_numbered(*each) for each in after), _numbered(old.head.seqno + 1, new)]


def _numbered(seqno: int, item: Item) -> Item:
    return Item(replace(item.head, seqno=seqno), item.body)
