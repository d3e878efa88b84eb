"""Moves the snapshots, the bundle or both. Each stage is in the log, and any leader can repeat it from its start.

    copying    the new places are tried, and the log and sealed files are copied. They hold no keys, so erasures go on
    frozen     nothing changes the archive while the rest is copied, the head last
    switching  the old bundle's tail is marked. From here there is no way back
    clearing   the new places are in force, and the keys in the old ones are destroyed. After a failure: in the new ones

The archive signs for no erasure from `frozen` to the end, so none completes while two places hold keys. A move
that abandons the old places has only `copying`, which tries the new ones, and `switching`. If the old ones turn out to
hold sound snapshots, it becomes a plain move. If they can only be read, `switching` first copies them (salvage.py).
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import replace
from functools import partial
from typing import NoReturn

from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.bundle import recovery_records, succession
from efface.bundle.recovery_log import gate, reading, segments
from efface.bundle.stores.objects import (
    BALLAST,
    HAS_HAD_BALLAST,
    ArchiveError,
    ObjectStore,
    TakenOver,
    Unfit,
    own_names,
    takes_any_writer,
)
from efface.bundle.tail import PARTS, Bundle, Tail
from efface.bundle.uses import InUse, require_no_mirror
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import ArchiveMove
from efface.cluster.control.write_backups import archive_for
from efface.snapshots import heartbeats
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import HEAD, KEY_FOLDERS, Head
from efface.snapshots.dispatch import await_writers
from efface.snapshots.election import Election
from efface.snapshots.erase import verify
from efface.snapshots.move.copying import CLEARED, Confirm, Copies, mark_cleared
from efface.snapshots.move.hung_places import HUNG_S, Hung, limited, unless_hung
from efface.snapshots.move.salvage import clear_unfinished, forgiving, salvage
from efface.snapshots.move.soundness import Soundness
from efface.snapshots.section import Section, Ticket
from efface.snapshots.sites import MARKERS, Site, Sites, disown, for_each

ABANDONED_S = 5.0  # for which a place that is being abandoned may hang
UNSALVAGED = (
    "The snapshots are being copied from the places that are abandoned. If those are now destroyed, repeat"
    " `efface snapshot move --abandon`. To go on without the snapshots, delete them"
)


class ArchiveMover:
    def __init__(
        self, follower: StateFollower, sites: Sites, election: Election, is_key_lost: Callable[[], Awaitable[bool]]
    ) -> None:
        self._follower, self._env, self._state, self._snapshots = (
            follower,
            follower.env,
            follower.state,
            follower.state.snapshots,
        )
        self._sites, self._election, self._copies = sites, election, Copies(follower)
        self._soundness = Soundness(follower, sites, election, is_key_lost)
        self._copied: set[str] = set()  # sealed files, which never change

    async def run(self, archive: Archive | None) -> NoReturn:
        """With no archive there are no snapshots, or they are given up.

        Each further stage needs the archive opened again, so the leader ends this when one is reached.
        """
        snapshots, began = self._snapshots, self.situation()
        while True:
            await self._follower.wait_until(lambda: snapshots.moving and self.situation() == began)
            await self._advance(snapshots.moving or "", archive)

    def situation(self) -> object:
        """Changes whenever the leader must begin anew. Copying goes on beside its other duties."""
        snapshots = self._snapshots
        move = snapshots.moves[snapshots.moving] if snapshots.moving else None
        stage = move.stage if move and (move.stage != "copying" or move.abandon or not snapshots.marker) else None
        return stage, snapshots.marker, self._env.settings.snapshot_dir, self._env.settings.bundle_path

    async def _advance(self, name: str, archive: Archive | None) -> None:
        move = self._snapshots.moves[name]
        stage, marker = move.stage, f"moves/{name}"
        done = c.AdvanceArchiveMove(name, stage, switches=move.abandon)
        source, target = self._sites.at(), self._sites.at(move.target)
        new = [store for store in target.stores if store not in source.stores]
        try:
            if stage == "copying" and move.abandon:
                await self._require_unreplaced()
                verdict = await self._soundness.judge(move)
                if verdict in ("needless", "movable"):
                    stays = verdict == "needless"
                    await self._follower.propose(c.AdvanceArchiveMove(name, stage, is_needless=stays, spares=not stays))
                    return
                done.salvages = verdict == "readable"
                await self._try_places(move, marker)
                await self._carry_note(move)
            elif stage == "copying":
                await self._prepare(move, marker, archive)
                await self._carry_note(move)
            elif stage == "frozen" and archive:
                async with unless_hung(new, marker):
                    await self._copy_the_rest(move, marker, archive)
            elif stage == "switching" and move.abandon:
                async with unless_hung(target.stores, marker):
                    done.marker = await self._take_along(name, move)
                    done.leaves_versions = self._leaves_write_backups(target) or await self._leaves_versions(target)
                    await self._abandon_bundle(move)
                await self._require_unreplaced()  # a restore that claims later finds that the bundle is disowned
            elif stage == "switching":
                async with unless_hung([*new, source.bundle], marker):  # no heartbeat is written in this stage
                    await self._move_tail(move, target)
            elif stage == "clearing":
                await self._clear(move, marker, archive)
        except ArchiveError as error:
            if isinstance(error, Hung):
                self._election.lapse()
            if isinstance(error, TakenOver) or stage in ("switching", "clearing"):
                raise
            done.failure = str(error)
        await self._follower.propose(done)

    async def _take_along(self, name: str, move: ArchiveMove) -> str:
        """Copies what the abandoned places still give. Returns the archive's new marker, if the snapshots stay."""
        source, target = self._sites.at(), self._sites.at(move.target)
        keeps = move.salvages and bool(self._snapshots.kept)
        confirm = partial(self._require_stage, move, "switching")
        if move.salvages and not keeps:  # first, since the recovery records need room too
            await clear_unfinished(target, source.stores, self._snapshots.archive, name, confirm)
        try:
            async with unless_hung(source.stores, f"moves/{name}"):
                if keeps:
                    await salvage(self._follower, self._copies, source, target, name, confirm)
                await self._salvage_recovery_records(move, target)
                if keeps:
                    await source.require_marker(self._snapshots.marker)
        except ArchiveError as error:
            if keeps:
                self._election.lapse()
                raise ArchiveError(f"{error}. {UNSALVAGED}") from None
        await self._clear_earlier_targets(source, target, confirm)
        return target.new_marker(name) if keeps else ""

    async def _clear_earlier_targets(self, source: Site, target: Site, confirm: Confirm) -> None:
        """Of the salvages that this move has replaced. Certificates list those places, so one may stay as it is."""
        for name, earlier in list(self._snapshots.moves.items()):
            if earlier.salvages and earlier.failure:
                async with _if_it_answers(HUNG_S):
                    left, in_use = self._sites.at(earlier.target), (*source.stores, *target.stores)
                    await clear_unfinished(left, in_use, self._snapshots.archive, name, confirm)

    async def _salvage_recovery_records(self, move: ArchiveMove, target: Site) -> None:
        """Where the gate cannot be closed, no recovery segment can be added or purged either."""
        source, known = self._sites.at().bundle, self._state.bundle
        if not self._moves_tail(target):
            return
        async with limited([source], HUNG_S if move.salvages else ABANDONED_S):
            tail = await Bundle.of(self._env.config, source).read()
        if move.salvages or (tail and tail.origin == known.origin):
            await self._require_stage(move, "switching")
            async with _if_it_answers():
                await recovery_records.close(source, known.generation, self._state.position)
                await self._close_log(source, self._state.position)
            readable = forgiving(source, self._snapshots.marker, set()) if move.salvages else source
            await recovery_records.copy(readable, target.bundle)  # the primaries save again what is missing there
            await reading.copy(readable, target.bundle)

    async def _close_log(self, store: ObjectStore, position: int) -> None:
        """In a new place too, whose gate may be left from an earlier time, and lack the fences since."""
        known = self._state.bundle
        await gate.close(Bundle.of(self._env.config, store), known.origin, known.generation, position)

    async def _try_places(self, move: ArchiveMove, marker: str) -> None:
        """Of a move that abandons. Erasures wait, and no heartbeat is written, so each step has a limit."""
        target = self._sites.at(move.target)
        async with limited(target.stores):
            await self._require_unreplaced()
            await self._require_usable(target, None)
        for store in target.stores:
            async with limited([store]):
                await store.claim()  # many writes in a bucket. In a folder it stops a node that is still clearing it
        async with limited(target.stores):
            await self._election.prove_shared(marker, move.target)

    async def _require_usable(self, target: Site, archive: Archive | None) -> None:
        source = self._sites.at()
        for store in (store for store in target.stores if store not in source.stores):
            if store.place.rstrip("/") in self._env.settings.mirrors:  # it may be away or empty, and join later
                raise InUse(f"{store.place} is a mirror; take it out of bundle_mirrors, or give another place")
            await require_no_mirror(Bundle.of(self._env.config, store))
        await self._require_unclaimed(target.content)
        await target.require_no_history()
        if target.bundle is not source.bundle:
            await self._require_vacant(target, archive)
        for store in (store for store in target.stores if store not in source.stores):
            await store.require_no_expiry()
            await self._require_unused(store)
            await _require_uncleared(store)

    async def _prepare(self, move: ArchiveMove, marker: str, archive: Archive | None) -> None:
        source, target = self._sites.at(), self._sites.at(move.target)
        new = [store for store in target.stores if store not in source.stores]
        self._copied.clear()
        sealed, has_plain = await self._sealed_files(archive)
        async with limited(target.stores):
            await self._require_usable(replace(target, plain=has_plain), archive)
        for store in new if archive else ():
            async with limited([store]):
                was_left = set(await store.names("moves")) - {marker}  # by a move, under whatever name
            if was_left:
                await self._copies.await_all()  # as the files come back under the same names
                async with limited([store]):
                    await store.claim()  # which also stops a node that was revoked while it cleared a folder
        if archive and target.content is not source.content:
            if has_plain and any(map(takes_any_writer, (source.content, target.content))):
                await self._copies.await_all()  # now, while erasures go on
            await verify.own_files(replace(source, plain=has_plain), archive.catalog.archive)
        await self._require_tail(source, target)
        if await self._leaves_versions(target):
            await _require_no_history(source.bundle, recovery_records.FOLDER)
        await self._require_distinct(source, target)
        async with limited(target.stores):
            await self._election.prove_shared(marker, move.target)
        async with unless_hung(new, marker):
            await self._copy_ahead(target, marker, archive, sealed)

    async def _copy_ahead(self, target: Site, marker: str, archive: Archive | None, sealed: set[str]) -> None:
        source = self._sites.at()
        if self._moves_tail(target):
            await succession.prepare_move(Bundle.of(self._env.config, source.bundle), target.bundle)
            await source.leave_marker(marker, source.bundle)  # by which `switching` notices that it hangs
        if archive:
            await archive.beat(self._snapshots.marker)
            await source.leave_marker(marker)
            if target.content is not source.content and sealed:
                await target.content.claim()
                self._copied.update(await self._copies.copy(source.content, target.content, sorted(sealed)))

    async def _require_unclaimed(self, store: ObjectStore) -> None:
        await succession.require_unclaimed(store, self._snapshots.own_markers)

    async def _require_unreplaced(self) -> None:
        """A claim stops the nodes only once their lease has run out, and by then they would look elsewhere."""
        async with _if_it_answers():
            await self._require_unclaimed(self._sites.at().content)

    async def _sealed_files(self, archive: Archive | None) -> tuple[set[str], bool]:
        """The content that is known to be sealed, and whether there may be other. A restore can turn `encrypt` on."""
        if archive is None or archive.site.plain:
            return set(), self._sites.at().holds_plain
        site, catalog = archive.site, archive.catalog
        names = set(await own_names(site.content, catalog.archive))
        if not self._snapshots.restored_at:
            return names, False
        sealed, plain = set[str](), set[str]()

        async def note(shard: int) -> None:
            section = await Section.read(
                site, Ticket(catalog.archive, shard, catalog.manifests.get(shard), archive.next_turn())
            )
            for keys in await for_each(list(section.slices), section.key_file):
                for file in keys.files:
                    (plain if file.plain else sealed).add(file.name)

        await for_each(list(catalog.manifests), note)
        return sealed, bool(plain) or site.inherits_plain

    async def _require_vacant(self, target: Site, archive: Archive | None) -> None:
        """It may hold an old copy of this bundle, or one that has moved away, and nothing else."""
        (head, _), known = await target.head(), self._state.bundle
        tail = await Bundle.of(self._env.config, target.bundle).read()
        is_ours = tail and tail.origin == known.origin and tail.generation <= known.generation
        in_use = tail and not tail.moved_to and not is_ours
        if archive and head and not head.moved_to and not head.opens_with(archive.secret):
            # No head from before a restore opens. A tail that is ours, and read after it, shows that it is no later.
            is_abandoned = not self._snapshots.abandoned.keys().isdisjoint(await target.bundle.names(MARKERS))
            in_use = not (tail and is_ours and (tail.moved_to or is_abandoned))
        if in_use:
            raise ArchiveError(f"{target.bundle.place} holds a recovery bundle already")

    async def _require_unused(self, store: ObjectStore) -> None:
        """A drill has the name of the cluster that it came from, so only markers and origins tell the two apart."""
        salvaged = map(self._sites.at().new_marker, self._snapshots.moves)
        ours = {self._snapshots.marker, *self._snapshots.abandoned, *salvaged}
        noted = await Bundle.of(self._env.config, store).read(succession.POSITION)
        if not ours.issuperset(await store.names(MARKERS)) or (noted and noted.origin != self._state.bundle.origin):
            raise ArchiveError(f"{store.place} holds another cluster's backups; give a place of its own")

    def _leaves_write_backups(self, target: Site) -> bool:
        """Where no marker has the abandoned bundle listed."""
        return self._moves_tail(target) and not self._snapshots.marker and bool(archive_for(self._state))

    async def _leaves_versions(self, target: Site) -> bool:
        """With no snapshots, no erasure waits for the old bundle to be cleared, and no marker has it listed."""
        if self._moves_tail(target) and not self._snapshots.marker:
            async with _if_it_answers():
                try:
                    await self._sites.at().bundle.require_no_history(recovery_records.FOLDER)
                except Unfit:
                    return True
        return False

    async def _require_tail(self, source: Site, target: Site) -> None:
        if self._moves_tail(target) and await Bundle.of(self._env.config, source.bundle).read() is None:
            raise ArchiveError(f"the bundle is missing from {source.bundle.place}; if it is destroyed, add --abandon")

    async def _require_distinct(self, source: Site, target: Site) -> None:
        """Two names for one storage would have the move clear what it has just filled."""
        for new, old in zip(target.stores, source.stores, strict=True):
            if new is not old:
                others = [*source.stores, target.content if new is target.bundle else target.bundle]
                async with limited([new]):
                    await new.swap(probe := f"moves/{secrets.token_hex(8)}", b"", None)
                async with limited([new, *others]):
                    same = [other.place for other in others if await attempt(other.get(probe))]
                    await new.delete([probe])
                if same:
                    raise ArchiveError(f"{new.place} is the same storage as {same[0]}")

    async def _copy_the_rest(self, move: ArchiveMove, marker: str, archive: Archive) -> None:
        source, target = archive.site, self._sites.at(move.target)
        await self._follower.bundled(self._state.position)  # so that a restore lists the new places if it must
        stored = await target.bundle.get(HEAD)
        confirm = partial(self._require_stage, move, "frozen")
        await confirm()  # once the move has gone on, that head is not this leader's to replace
        await target.require_marker(marker)
        await self._copies.mirror(source, target, archive.catalog.archive, confirm, self._copied)
        await archive.beat(self._snapshots.marker)  # what was not found was not missed on an empty mount point
        await target.require_marker(marker)
        await target.leave_marker(self._snapshots.marker)
        if target.bundle is not source.bundle:
            await target.bundle.swap(HEAD, archive.head, stored.tag if stored else None)

    async def _discard(self, move: ArchiveMove, store: ObjectStore, names: list[str], are_plain: bool = False) -> None:
        await mark_cleared(store)
        await self._require_stage(move, "clearing")
        await self._copies.discard(store, names, buries=are_plain and takes_any_writer(store))

    async def _require_stage(self, move: ArchiveMove, stage: c.MoveStage) -> None:
        """Between a claim or a read and what is done by it, since this node may have been paused before."""
        await self._follower.propose()
        if move.stage != stage:
            raise Unavailable("the move has gone on")

    def _moves_tail(self, target: Site) -> bool:
        return self._state.bundle.shared and target.bundle is not self._sites.at().bundle

    async def _move_tail(self, move: ArchiveMove, target: Site) -> None:
        began = self._state.position

        async def confirm(tail: Tail) -> None:
            """A tail that a later move has brought back is ahead of that stage, or is yet to be filled.

            The log is not asked of any other, since under load the nodes would always write to it meanwhile.
            """
            if move.stage != "switching" or not began <= tail.position <= self._state.position:
                await self._require_stage(move, "switching")

        if self._moves_tail(target):
            source = Bundle.of(self._env.config, self._sites.at().bundle)
            await self._require_stage(move, "switching")
            if not move.abandon:  # which has copied what it could
                await source.require()
                await recovery_records.close(source.store, self._state.bundle.generation, began)
                await self._close_log(source.store, began)
                await self._close_log(target.bundle, began)
                await recovery_records.copy(source.store, target.bundle)
                await reading.copy(source.store, target.bundle)
            await succession.move(source, target.bundle, confirm)
            if move.abandon or not self._snapshots.marker:  # else the snapshots need them if the new place is lost
                await self._delete_recovery_records(move, "switching", source.store)

    async def _delete_recovery_records(self, move: ArchiveMove, stage: c.MoveStage, store: ObjectStore) -> None:
        """It is done again after the switch, since a primary writes to a bucket before it looks at the gate."""
        names = [*await recovery_records.names_in(store), *await segments.names_in(store)]
        await self._require_stage(move, stage)
        await store.delete(list(map(str, names)))

    async def _carry_note(self, move: ArchiveMove) -> None:
        """The snapshots' new place must tell a restore of a bundle that was abandoned before, as the old one did."""
        source, target, known = self._sites.at(), self._sites.at(move.target), self._state.bundle
        leaves_its_own = move.abandon and "bundle_path" in move.target
        if target.content is source.content or leaves_its_own or not self._snapshots.bundle_abandonments:
            return
        old, note = Bundle.of(self._env.config, source.content), None
        async with _if_it_answers():
            note = await old.read(succession.ABANDONMENT)
        if not note and known.shared and not self._snapshots.marker:  # it may be lost with its place
            note = Tail(known.origin, known.generation, self._state.position, moved_to=source.bundle.place)
            await self._follower.bundled(note.position)
        if note:
            async with limited([target.content]):
                await succession.note_abandonment(old.at(target.content), note)

    async def _abandon_bundle(self, move: ArchiveMove) -> None:
        """The old one may come back, so each place that answers learns of it first. The nodes fill the new tail."""
        source, target, known = self._sites.at(), self._sites.at(move.target), self._state.bundle
        if "bundle_path" not in move.target or not known.shared:
            return
        note = Tail(known.origin, known.generation, self._state.position + 1, moved_to=target.bundle.place)
        marker = self._snapshots.marker
        for store in source.stores if marker else dict.fromkeys([source.content, target.content]):
            is_kept = store is target.content and not (marker and "snapshot_dir" in move.target)
            async with contextlib.nullcontext() if is_kept else _if_it_answers():
                if marker:
                    await disown(store, marker)
                else:
                    await succession.note_abandonment(Bundle.of(self._env.config, store), note)
        if self._moves_tail(target):
            await self._close_log(target.bundle, self._state.position)
        async with _if_it_answers():
            await self._move_tail(move, target)
        bundle = Bundle.of(self._env.config, target.bundle)
        if (tail := await bundle.read()) is None or tail.moved_to:
            await succession.begin(bundle, None, known.origin, known.generation)

    async def _clear(self, move: ArchiveMove, marker: str, archive: Archive | None) -> None:
        here, left = self._sites.at(), self._sites.at(move.left)
        await self._follower.bundled(self._state.position)
        if left.bundle is not here.bundle and takes_any_writer(left.bundle):
            async with _if_it_answers():
                await left.bundle.delete([HAS_HAD_BALLAST, BALLAST])
        if not archive and not move.failure:
            for store in (store for store in left.stores if store not in here.stores):
                async with _if_it_answers():  # or a move back would take it for another cluster's
                    ours = filter(here.is_own_marker, await store.names(MARKERS))
                    await store.delete([name for name in ours if name not in self._snapshots.abandoned])
                    if store is left.bundle:
                        await self._delete_recovery_records(move, "clearing", store)
        if not archive:
            return
        if move.failure:  # the copied content may have filled a disk that the bundle shares
            await self._leave_content(move, marker, archive)
        if left.bundle is not here.bundle:
            async with unless_hung([left.bundle], marker):
                await self._clear_bundle(move, left.bundle, marker, Head(here.cluster, b"", b"", here.bundle.place))
        if not move.failure:
            await self._leave_content(move, marker, archive)

    async def _leave_content(self, move: ArchiveMove, marker: str, archive: Archive) -> None:
        here, left = self._sites.at(), self._sites.at(move.left)
        if left.content is not here.content:
            has_plain = (await self._sealed_files(archive))[1]
            if has_plain and any(map(takes_any_writer, (left.content, here.content))):
                await self._copies.await_all()
            # An erasure reaches sealed files wherever they are.
            with contextlib.suppress(*() if has_plain else [Unavailable]):
                async with unless_hung([left.content], marker):
                    await self._clear_content(move, replace(left, plain=has_plain), marker, archive)

    async def _clear_bundle(self, move: ArchiveMove, store: ObjectStore, marker: str, signpost: Head) -> None:
        await _require_marker(store, marker)
        await store.claim()
        if move.failure:  # perhaps for want of room, which the signpost needs too
            await self._discard_keys(move, store)
        old = await store.get(HEAD)
        await self._require_stage(move, "clearing")
        await store.swap(HEAD, signpost.encode(), old.tag if old else None)
        await _require_no_history(store, HEAD)
        if not move.failure:
            await self._delete_recovery_records(move, "clearing", store)
            await _require_no_history(store, recovery_records.FOLDER)
        await self._discard_keys(move, store)
        await self._discard(move, store, [self._snapshots.marker, heartbeats.name_of(signpost.cluster)])

    async def _discard_keys(self, move: ArchiveMove, store: ObjectStore) -> None:
        for folder in (*KEY_FOLDERS, PARTS):
            await self._discard(move, store, await own_names(store, folder))

    async def _clear_content(self, move: ArchiveMove, left: Site, marker: str, archive: Archive) -> None:
        was_in_force = not move.failure
        await _require_marker(store := left.content, marker)
        await store.claim()
        for shard in range(len(self._state.shards)) if was_in_force else ():
            if takes_any_writer(store):
                await await_writers(self._follower, archive, shard)
            await store.claim_part(f"shard-{shard}")  # which removes the drafts of writers that crashed
        # These go first. While they are there, a restore takes the place for whole and a missing file for damage.
        await self._discard(move, store, [self._snapshots.marker, heartbeats.name_of(archive.site.cluster)])
        await self._discard(move, store, await own_names(store, archive.catalog.archive), left.plain)
        if was_in_force:  # no later verification looks there
            await verify.own_files(left, archive.catalog.archive)
        await _require_no_history(store, archive.catalog.archive)
        await _require_marker(store, marker)


@contextlib.asynccontextmanager
async def _if_it_answers(limit_s: float = ABANDONED_S) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(limit_s):
            yield
    except succession.Claimed:
        raise
    except (ArchiveError, TimeoutError):
        pass


async def _require_uncleared(store: ObjectStore) -> None:
    """A deletion may outlive its sender, nothing in a bucket stops it, and the files come back under the same names."""
    if takes_any_writer(store) and await store.get(CLEARED):
        raise ArchiveError(
            f"an earlier move has cleared {store.place}, and a late deletion could still arrive; give another prefix"
        )


async def _require_no_history(store: ObjectStore, prefix: str) -> None:
    try:
        await store.require_no_history(prefix)
    except ArchiveError as error:
        raise ArchiveError(f"{error}; or leave them, and repeat `efface snapshot move` with --abandon") from None


async def _require_marker(store: ObjectStore, marker: str) -> None:
    if await store.get(marker) is None:
        raise ArchiveError(
            f"{store.place} is yet to be cleared, and is empty or not the same storage; bring it back, or if it is"
            " destroyed, repeat `efface snapshot move` with --abandon"
        )
