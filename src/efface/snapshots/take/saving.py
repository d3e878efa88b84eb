"""Saves one slice into a snapshot. Only items that changed since its last view are written.

The others are reused only after they have been read back, so a new snapshot inherits no damage.

A large slice takes many steps, and purges run between them. So a step stages all that it has written and keeps no
content. It never stages an artifact without its ancestors, since a purge takes one whose source has no row.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Item, Kind, artifact_detail
from efface.bundle.stores.objects import ArchiveError, reserve
from efface.engine.catalog import seqno_in
from efface.engine.lineage.encoding import decode
from efface.engine.lineage.sources import unpack
from efface.engine.slice import size_of
from efface.shard.writes.updates import cascade_in
from efface.snapshots.bundle import LAST, KeyFile, View
from efface.snapshots.format import content
from efface.snapshots.format.content import ContentFile, Inspection
from efface.snapshots.section import Section
from efface.snapshots.slices import files_in, inspect, pack_rows, unpack_rows
from efface.snapshots.take.citations import Citations

FILE_BYTES = 16 << 20
SMALL_FILES_MAX = 16
TREE_NODES_A_ROW_MAX = 1 / 8  # past this the file is written anew, which keeps the bundle small
KEYS_A_READ = 512
_DEAD = 1  # in an item's state


class Live(Protocol):
    """A slice as a replica has it. It goes on changing while it is saved."""

    async def states(self) -> dict[bytes, int]:
        """Of all its items, by key."""

    def items(self, keys: list[bytes]) -> AsyncIterator[list[Item]]:
        """As they are by then."""

    def owns(self, record: bytes) -> bool: ...


@dataclass
class Progress:
    """What one step leaves for the next. Its lists are used up from their ends."""

    listed: dict[bytes, int]
    missing: dict[bytes, int]  # of those, the items that no reused file has
    unread: list[str]  # the earlier files that may be reused
    unwritten: list[bytes] = field(default_factory=list)
    dependent: dict[bytes, None] = field(default_factory=dict)  # the keys of artifacts and watermarks, which come last
    rows: dict[str, bytes] = field(default_factory=dict)
    citations: Citations = field(default_factory=Citations)
    may_follow_sweep: bool = False  # a record with a cascade has changed between the listing and its save
    layout: tuple[list[str], list[int]] = ([], [])  # of the key file, as the step left it


async def save(
    section: Section,
    number: int,
    tenant: bytes,
    live: Live,
    base: int = LAST,
    progress: Progress | None = None,
    may_go_on: Callable[[], bool] = lambda: True,
    require_in_force: Callable[[], Awaitable[None]] | None = None,
) -> Progress | None:
    """Stages the slice as part of snapshot `number`. It reuses files of snapshot `base`, or of its own earlier try.

    Returns None once all is staged. It begins anew if the last step was not committed, or a file has gone since.
    In a bucket, `require_in_force` raises if a purge may have listed the files before a plain one was reserved.
    """
    before = await section.key_file(tenant)
    if progress is None or progress.layout != _layout_of(before):
        listed = await live.states()
        base = number if base and before.view_of(number).since == number else min(base, number)
        reusable = [file.name for file, _ in files_in(before, base)] if base else []
        progress = Progress(listed, dict(listed), reusable[::-1])
    step = _Step(section, tenant, live, progress, may_go_on, require_in_force)
    try:
        is_done = await step.reuse(before) and await step.write_records() and await step.write_dependent()
    except Unavailable:
        section.drop_content(file.name for file in step.files)
        raise
    await step.flush()
    after = KeyFile([*before.files, *step.files], before.views)
    await step.hide_superseded(after.files)
    if (is_done or step.files) and progress.rows != before.rows_in(number):
        earlier = (view for view in before.views if view.since < number)
        after = replace(after, views=[*earlier, View(number, dict(progress.rows))])
    if after != before:
        await section.site.bundle.require_room(0)
        await section.stage(tenant, before, after)
    progress.layout = _layout_of(after)
    return None if is_done else progress


def _layout_of(keys: KeyFile) -> tuple[list[str], list[int]]:
    return sorted({name for view in keys.views for name in view.rows}), [view.since for view in keys.views]


def _cite_any(sources: list[bytes], records: list[int]) -> bool:
    numbers = np.array(records, np.uint64)
    return any(np.isin(decode(lineage.records), numbers).any() for each in sources for lineage in unpack(each))


class _Step:
    """Each phase returns whether it has ended. It pauses only after it has read or written a whole file."""

    def __init__(
        self,
        section: Section,
        tenant: bytes,
        live: Live,
        progress: Progress,
        may_go_on: Callable[[], bool],
        require_in_force: Callable[[], Awaitable[None]] | None,
    ) -> None:
        self._section, self._site, self._tenant, self._live = section, section.site, tenant, live
        self._progress, self._may_go_on, self._require_in_force = progress, may_go_on, require_in_force
        # Artifacts get files of their own: they are replaced far more often than records.
        self._drafts = {False: _Draft(), True: _Draft()}
        self._is_over = False
        self._sources: list[bytes] = []  # of the artifacts that it has saved
        self._swept: list[int] = []  # the numbers of the late records whose cascade had ended
        self.files: list[ContentFile] = []

    async def reuse(self, keys: KeyFile) -> bool:
        """Notes the rows of earlier files that are still current and worth keeping."""
        progress, site, files = self._progress, self._site, {file.name: file for file in keys.files}
        small = {name for name in progress.unread if files[name].size < FILE_BYTES // 4}
        if len(small) > SMALL_FILES_MAX:
            progress.unread = [name for name in progress.unread if name not in small]
        while progress.unread:
            file = files[progress.unread.pop()]
            worn = len(file.tree.nodes) > 32 + file.tree.rows * TREE_NODES_A_ROW_MAX
            if worn or file.plain != site.plain or not file.is_masked:
                continue
            try:
                found = await inspect(self._section, self._tenant, keys, file)
            except ArchiveError:  # a new snapshot must not depend on a file that cannot be read
                continue
            if not found or found.mended or found.damaged.any():
                continue
            if current := await site.offload(partial(_claim_current, file, found, progress, self._live)):
                progress.rows[file.name] = current
            if file.name not in small and not self._may_go_on():
                return False
        return True

    async def write_records(self) -> bool:
        progress = self._progress
        if progress.missing:
            progress.unwritten = (await self._site.offload(partial(_as_written, progress.missing)))[::-1]
            progress.missing = {}
        while progress.unwritten and not self._is_over:
            keys = dict.fromkeys(reversed(progress.unwritten[-KEYS_A_READ:]))
            del progress.unwritten[-KEYS_A_READ:]
            async for items in self._live.items(list(keys)):
                for item in items:
                    keys.pop(item.head.key, None)
                    if item.head.kind in (Kind.ARTIFACT, Kind.WATERMARK):
                        progress.dependent[item.head.key] = None
                    else:
                        is_changed = item.head.seqno != seqno_in(progress.listed[item.head.key])
                        progress.may_follow_sweep |= bool(is_changed and item.body and cascade_in(item))
                        await self._add(item)
                if self._is_over:
                    progress.unwritten += reversed(keys)
                    break
        if progress.may_follow_sweep and not progress.unwritten:
            # No restore would sweep for it again, and a reused row may be of a summary from before the sweep.
            outdated = partial(progress.citations.outdated, await self._live.states())
            progress.dependent |= dict.fromkeys(await self._site.offload(outdated))
            progress.may_follow_sweep = False
        return not progress.unwritten

    async def write_dependent(self) -> bool:
        """With all that they rely on, also if that has come since the listing, and so is not in it.

        An artifact relies on its parents and its lineage, and the watermark on the jobs for the records before it.
        """
        listed, waiting, has_artifacts = self._progress.listed, self._progress.dependent, False
        needed, citations = list[bytes](), self._progress.citations
        while keys := needed or ([] if self._is_over else list(islice(waiting, KEYS_A_READ))):
            for key in keys:
                waiting.pop(key, None)
            parents, needed = dict[bytes, int](), []
            async for items in self._live.items(keys):
                for item in items:
                    if (head := item.head).kind is Kind.ARTIFACT and not citations.admit(head):
                        continue
                    await self._add_late(item)
                    has_artifacts |= bool(head.sources)
                    if head.kind is Kind.ARTIFACT and item.body:
                        parents.update(artifact_detail(item.body.detail).artifacts)
                    elif head.kind is Kind.WATERMARK and head.seqno != seqno_in(listed[head.key]):
                        needed += self._late(await self._live.states())
            cited = citations.take_lacking()
            needed += [*cited, *filter(waiting.__contains__, parents), *self._late([*parents, *cited])]
            needed = list(dict.fromkeys(needed))
        if has_artifacts:  # a source is there before its artifact, so a listing after the last artifact has them all
            async for items in self._live.items([key for key in await self._live.states() if key not in listed]):
                for item in items:
                    if item.head.kind in (Kind.RECORD, Kind.REMOTE_RECORD) and self._late([item.head.key]):
                        await self._add_late(item)
        if self._swept:
            is_cited = await self._site.offload(partial(_cite_any, self._sources, self._swept))
            self._progress.may_follow_sweep |= is_cited
        return not (waiting or self._progress.may_follow_sweep)

    async def _add_late(self, item: Item) -> None:
        """A record that is saved after its artifacts may have been swept since. The next step saves those again.

        No other record may call for a step, or a steady flow of cascades would keep the snapshot from ending.
        """
        if (head := item.head).kind is Kind.ARTIFACT:
            self._sources.append(head.sources)
        elif head.kind in (Kind.RECORD, Kind.REMOTE_RECORD) and item.body:
            cascade = cascade_in(item)
            self._swept += [head.number] if cascade and not cascade.is_unswept else []
        await self._add(item)

    def _late(self, keys: Iterable[bytes]) -> list[bytes]:
        """Those that have come since the listing. The caller saves them."""
        late = [key for key in keys if key not in self._progress.listed]
        self._progress.listed |= dict.fromkeys(late, 0)
        return late

    async def flush(self) -> None:
        for draft in self._drafts.values():
            if draft.items:
                await self._write(draft.take())

    async def hide_superseded(self, files: list[ContentFile]) -> None:
        """The snapshot shows only the last of the versions of an artifact that it has saved."""
        rows, superseded = self._progress.rows, self._progress.citations.superseded
        for file in files if superseded else ():
            if file.artifacts and file.name in rows:
                heads = await content.read_heads(self._site.content, file)
                is_last = [(head.key, head.seqno) not in superseded for head in heads]
                rows[file.name] = pack_rows(unpack_rows(rows[file.name], file) & is_last)
        superseded.clear()

    async def _add(self, item: Item) -> None:
        if (draft := self._drafts[item.head.kind is Kind.ARTIFACT]).add(item) >= FILE_BYTES:
            await self._write(draft.take())
            self._is_over = not self._may_go_on()

    async def _write(self, items: list[Item]) -> None:
        site, name = self._site, self._section.turn.new_name(self._section.folder_of(self._tenant))
        file, data = await site.offload(lambda: content.pack(name, items, site.plain))
        await site.content.require_room(len(data))
        if site.plain and (tag := await reserve(site.content, file.name)):
            if self._require_in_force:
                await self._require_in_force()
            await site.content.replace(file.name, data, tag)
        else:
            await site.content.put(file.name, data)
        self.files.append(file)
        self._section.items_saved += len(items)
        self._progress.rows[file.name] = pack_rows(np.ones(file.tree.rows, np.bool_))


class _Draft:
    def __init__(self) -> None:
        self.items: list[Item] = []
        self._bytes = 0

    def add(self, item: Item) -> int:
        """Returns about how large the file has become."""
        self.items.append(item)
        self._bytes += size_of(item)
        return self._bytes

    def take(self) -> list[Item]:
        items, self.items, self._bytes = self.items, [], 0
        return items


def _claim_current(file: ContentFile, found: Inspection, progress: Progress, live: Live) -> bytes | None:
    """An item keeps its seqno when it dies, and when a reload leaves only its remote record. So that is not enough."""
    held, outlines = file.tree.held().tolist(), set(found.index.outlines)
    current = np.zeros(file.tree.rows, np.bool_)
    for row, head in enumerate(found.heads):
        is_dead, state = head.purged or not held[row], progress.missing.get(head.key)
        if head.kind is Kind.RECORD and not is_dead and not live.owns(head.key):
            return None  # erasures here wait for that record's shard for as long as the file is kept
        if row in outlines:
            current[row] = current[row - 1]
        elif head.sources and row not in found.index.sources and row not in found.index.other_sources:
            continue  # an earlier release left the lineage out of the index, where a purge would look for it
        elif state is not None:
            current[row] = seqno_in(state) == head.seqno and bool(state & _DEAD) == is_dead
    if 2 * current.sum() < len(current):
        return None
    for row in np.flatnonzero(current).tolist():
        progress.missing.pop(found.heads[row].key, None)
        if file.artifacts:
            progress.citations.note_reused(found.heads[row])
    return pack_rows(current)


def _as_written(states: dict[bytes, int]) -> list[bytes]:
    """The order in which they lie on the replica's disk. Sorting in numpy lets the event loop go on."""
    keys = list(states)
    return [keys[at] for at in np.fromiter(states.values(), np.uint64, len(keys)).argsort().tolist()]
