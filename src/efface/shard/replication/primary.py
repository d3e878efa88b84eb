"""One term of a shard's primary: it numbers writes, and acknowledges them once its members have synced them.

It starts by merging from the trusted members, since any of them may hold a write that it lacks, and takes no write
until they are reconciled. A deposed primary cannot commit: its successor was a member, and refuses the old term.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Container, Sequence
from functools import partial
from typing import NoReturn, cast

from msgspec.structs import replace

from efface.base.errors import Overloaded, Refused, Unavailable
from efface.base.items import Item, Kind
from efface.base.probation import Probation
from efface.base.read_index import ReadIndex
from efface.base.room import Room, room_on, too_many_short
from efface.base.tasks import Signal, TaskGroup, every, insist, paced, to_tick_s, together
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Term
from efface.cluster.control.holders import Role
from efface.cluster.control.model import merged_from
from efface.cluster.control.regrouping import have_all_writes
from efface.engine.catalog import LOST_SEQNO, TERM_SHIFT, VERSIONS_A_TERM
from efface.engine.contents import may_wait
from efface.engine.parsing import Frames
from efface.engine.slice import STEP_ITEMS, Slice, size_of, steps
from efface.engine.view import View
from efface.gate.gate import carried
from efface.gate.witness import Announcer
from efface.shard import calls
from efface.shard.facts.access import Access
from efface.shard.facts.saving import Saving
from efface.shard.replica import Replica
from efface.shard.replication import late_merge, recruiting
from efface.shard.replication.follower import TICK_S, Follower
from efface.shard.replication.lookout import Lookout
from efface.shard.replication.old_replicas import step_down_if_old
from efface.shard.replication.steering import Look, awaited, heirs, needed, steer
from efface.shard.replication.turns import Publishing, Turns
from efface.shard.spread.strays import retired, strays

log = logging.getLogger(__name__)

WRITABLE_S = 4.0
COMMIT_S = 8.0
WINDOW_BYTES = 8 << 20  # no client's write begins while more than this waits for the replicas
UNCOMMITTED_BYTES = 128 << 20
SLOW_DISK_S = 3.0  # that its own sync may take longer than the others'
RECOMPARE_S = 300.0

Step = Callable[["Primary"], Awaitable[None]]


class Primary:
    """It lives for one term, and does nothing once that has ended or its replica has closed.

    - It takes a write only while it has every write that was ever acknowledged, and each trusted member has just that.
    - Seqnos, record numbers and versions start from its term, so none that an earlier primary gave out comes again.
    - `committed` returns only when every member but the learners has synced all that was put before it and shows it,
      and every later round will learn who those members are.
    - No member shows a change before it is committed (engine/unconfirmed.py). Where carbons are made, none shows
      one before the bundle has it either.
    - Each member gets its changes in the order in which they were put.
    """

    def __init__(
        self, replica: Replica, announcer: Announcer, lookout: Lookout, probations: dict[str, Probation], sheets: Access
    ) -> None:
        self.replica, self.env, self.state, self.follower = replica, replica.env, replica.state, replica.follower
        self.term = replica.shard.term
        self.on_job: Callable[[Slice, bytes], None] | None = None
        self.turns = Turns(lambda: self._uncommitted_bytes < WINDOW_BYTES or not self.current)
        self.publishing, self.facts = Publishing(), Saving(replica, sheets, self)
        self.finishing: dict[bytes, asyncio.Event] = {}  # by record, while a write's second half is being stored
        self._announcer, self._lookout = announcer, lookout
        self._recruiter = recruiting.Recruiter(replica, probations)
        self._links: dict[str, tuple[Follower, asyncio.Task[None]]] = {}
        self._awaited: list[Follower] = []  # all but the learners
        self._link_count = 0
        self._epoch, self._configured_at, self._confirmable_at_epoch = -1, 0, 0
        self._read_index = carried(0)  # no call yet: built-in workers hand out nothing, and their results meet the door
        self._whole = False  # it has every write that was ever acknowledged
        self._is_checked = False  # neither a peer nor the log shows that its disk is old
        self._is_tidy = False  # of what earlier terms have left: orphans, and writes that are half made
        self._uncommitted: deque[tuple[calls.Change, int, int]] = deque()
        self._uncommitted_bytes = 0
        self._ticket = self._synced = self._committed = 0
        self._last_tickets: dict[bytes, int] = {}  # by tenant: that of the last put that has raised its seqno
        self._held: deque[tuple[int, int, int]] = deque()  # the first and last ticket and size of puts not yet shown
        self._held_bytes = 0
        self._copied = 0  # the bundle has the puts through this ticket. -1 while it may lack some of earlier terms
        self._confirmable = self._shown = 0  # the first ticket of the last such put that is committed, and shown here
        self._newly_committed = Signal()
        self._ticks_behind = 0  # of one sync of its own, since the others have ended theirs
        self._unsynced: dict[Slice, bool] = {}
        self._written = Signal()
        self._progress = Signal()
        self._members_due = Signal()
        self._tasks = TaskGroup()
        self._ended = False

    # Its life

    @property
    def current(self) -> bool:
        return not self._ended and self.replica.open and self.replica.shard.term == self.term

    @property
    def is_followed(self) -> bool:
        return any(link.is_prompt for link, _ in self._links.values())

    async def run(self, finish_writes: Step, replay_facts: Step) -> None:
        """Until cancelled, which the caller does once it is no longer current.

        `finish_writes` completes those that earlier terms have left half made, before any other is taken.
        `replay_facts` applies what the bundle knows of lost writes, before any replica is trusted again.
        """
        try:
            if not self.replica.shard.trusted:
                await self._declare_salvage()
            await together(
                self._keep_links(),
                self._become_whole(finish_writes, replay_facts),
                self._sync_own_disk(),
                self._steer(),
                self._confirm(self._show),
            )
        finally:
            self._ended = True
            self.turns.let_in()
            self._progress.notify()

    async def _declare_salvage(self) -> None:
        """Before any merge. A record may lack the subject by which it was erased, so the doors must now ask the log."""
        log.warning("shard %d has no replica that is known to be whole, so all are merged", self.replica.number)
        await insist(lambda: self.follower.propose(c.Salvage(self.replica.number)))

    async def _keep_links(self) -> None:
        async with self._tasks:
            while True:
                self._match_members()
                self._progress.notify()
                await self.replica.changed.wait(60)

    def _match_members(self) -> None:
        shard = self.replica.shard
        if shard.epoch == self._epoch or not self.current:
            return
        self._epoch, self._configured_at = shard.epoch, self.state.position
        self._confirmable_at_epoch = self._confirmable
        # A merge that is under way must not go on once writes have begun without its member.
        restarted = [link.node for link in self._awaited if link.node in shard.learners and not link.reconciled]
        for node in [node for node in self._links if node not in shard.members or node in restarted]:
            self._links.pop(node)[1].cancel()
        for node in shard.members:
            if node != self.env.node and node not in self._links:
                self._link_count += 1
                link = Follower(self.replica, self.term, self._link_count, node, self._advance)
                link.synced, link.is_due_a_copy = self._committed, self._is_due_a_copy(node)
                for waiting in self._uncommitted:
                    link.push(*waiting)
                self._links[node] = (
                    link,
                    self._tasks.start(
                        together(link.stream(), self._reconcile(link), self._confirm(partial(self._show_on, link)))
                    ),
                )
        self._awaited = [link for node, (link, _) in self._links.items() if node in shard.writers]
        self._advance()

    async def _become_whole(self, finish_writes: Step, replay_facts: Step) -> None:
        """A trusted replica is whole. If none is trusted, each may have lost something else, so all are merged."""
        has_unchecked_files = not self.replica.is_caught_up
        if not (self.replica.shard.trusted and self.replica.shows_all):
            self._copied = -1
        if not self.replica.shard.trusted:
            self.replica.is_caught_up &= not self.facts.carbons.are_needed  # it may be trusted before they are saved
            while not all(node in self._links and self._links[node][0].merged for node in self._to_merge()):
                await self._progress.wait(1.0)
            while await insist(self._merge_again):
                pass
            await insist(self._retire_strays)
            await insist(partial(replay_facts, self))
            while self._synced < self._ticket:
                await self._progress.wait(1.0)
            if await insist(partial(step_down_if_old, self.replica, [self.env.node, *self._to_merge()])):
                return
            has_unchecked_files = False
            await insist(partial(self._show, 0))  # the shard may have acknowledged what this replica still held back
        self._whole = True
        self._progress.notify()
        while not self.replica.is_compared:
            await self._progress.wait(1.0)
        if has_unchecked_files and await insist(
            partial(step_down_if_old, self.replica, [self.env.node], self.facts.sheets)
        ):
            return
        self._is_checked = True
        self._progress.notify()
        # Of two nodes no spare can copy this one. But it is never dropped either, so the other merges it if it leads.
        await self._until_trusted_have_all(but_silent=self.state.size == 2)
        await self.replica.sync({}, (self.term, self._synced))
        await insist(partial(self._show, 0))
        self.replica.note_caught_up()
        while not self._is_caught_up:
            await self._progress.wait(1.0)
        await insist(self._kill_orphans)
        await insist(partial(finish_writes, self))
        self._is_tidy = True
        self._progress.notify()

    async def _until_trusted_have_all(self, but_silent: bool = False) -> bool:
        """Then no record that is here now can be lost, whichever of them leads next, or if all their disks go.

        No carbon is saved while a silent one holds up the commits. So a spare that is to replace it waits for none.
        Returns whether the bundle has all the carbons.
        """
        ticket, held = self._ticket, self._held[-1][1] if self._held else 0

        def lacks(node: str) -> bool:
            link = self._links[node][0]
            return not (link.is_copied and link.synced >= ticket) and not (but_silent and link.is_silent)

        while (
            not self.current
            or self.replica.shard.epoch != self._epoch
            or self._synced < ticket
            or any(map(lacks, self._others(self.replica.shard.trusted)))
            or (self._lacks_carbon(held) and not (but_silent and self._has_silent_trusted))
        ):
            self._want_carbons()
            await self._progress.wait(TICK_S)
        return not self._lacks_carbon(held)

    @property
    def _has_silent_trusted(self) -> bool:
        return any(link.is_silent and link.node in self.replica.shard.trusted for link in self._awaited)

    async def _merge_again(self) -> bool:
        """Whether that brought anything: an artifact may have died here of a source that another member has mended."""
        ticket = self._ticket
        for node in self._to_merge():
            if node not in self._links:
                raise Unavailable(f"{node} has left shard {self.replica.number}")
            await self._links[node][0].merge(self.adopt)
        return self._ticket > ticket

    async def _retire_strays(self) -> None:
        """A former primary may bring uncommitted records of a range that has moved since.

        Only if the merge has every write are they surely those. On an old disk they may be the only copies.
        """
        merged = [self.env.node, *self._to_merge()]
        if not have_all_writes(self.state, self.replica.number, merged):
            return
        for slice_ in self.replica.slices():
            async for keys in paced(strays(slice_), STEP_ITEMS):
                slice_.require_open()
                numbered = enumerate(retired(slice_, keys), self.last_seqno(slice_) + 1)
                self.adopt(slice_.tenant, [Item(replace(i.head, seqno=seqno), i.body) for seqno, i in numbered])

    async def _kill_orphans(self) -> None:
        """A power cut may keep an unsynced artifact and lose its unsynced source. Until now it was only withheld."""
        for slice_ in self.replica.slices():
            while slice_.catalog.withheld and self._is_merging_late:  # the source may be on its way
                await self._progress.wait(1.0)
            orphans = await slice_.hide_orphans() if slice_.catalog.withheld else []
            while orphans:
                stubs, used = self.replica.peer_view(slice_.tenant).export(orphans)
                self.put(slice_, stubs)
                del orphans[:used]

    @property
    def _is_merging_late(self) -> bool:
        """A holder that is away is not waited for. It gets no stub, and its living copy wins when it is merged."""
        return any(node in self._links and not self._links[node][0].reconciled for node in self._unmerged())

    def _to_merge(self) -> list[str]:
        return list(filter(self.state.usable, self._others(merged_from(self.replica.shard, self.state.min_disks))))

    def _others(self, nodes: Sequence[str]) -> list[str]:
        return [node for node in nodes if node != self.env.node]

    async def _reconcile(self, link: Follower) -> NoReturn:
        if link.node in self._to_merge():
            await insist(lambda: link.merge(self.adopt))
            self._progress.notify()
        while not self._whole:
            await self._progress.wait(1.0)
        if link.node in (*self._unmerged(), *self.replica.uncompared) and not link.merged:
            while link.node not in self.replica.uncompared and not self.replica.is_compared:
                await self._progress.wait(1.0)
            for artifacts in False, True:  # an artifact is judged by its sources
                await insist(partial(link.merge, partial(self._adopt_late, link.node, artifacts)))
        if link.merged:
            self.replica.note_merged(link.node, link.merged_through)
        while not self._is_checked:  # or an old copy might overwrite the member
            await self._progress.wait(1.0)
        if self._confirmable:  # it may have held a record back since before it was dropped
            await insist(partial(self._show_on, link, self._confirmable))
        while True:
            self.env.metrics["efface_items_levelled_total"] += await insist(partial(self._copy, link))
            self._advance()
            # One that is not trusted yet becomes so in the command that drops the silent ones.
            if not await self._until_trusted_have_all(but_silent=link.node not in self.replica.shard.trusted):
                await insist(partial(link.tell_caught_up, may_show=False))
                self._progress.notify()
                await self._until_trusted_have_all()
            await insist(link.tell_caught_up)
            self._progress.notify()
            await asyncio.sleep(RECOMPARE_S)

    async def _copy(self, link: Follower) -> int:
        link.awaits_copy = True
        while not link.is_due_a_copy:
            await asyncio.sleep(to_tick_s(TICK_S))
        return await link.reconcile()

    def adopt(self, tenant: bytes, items: list[Item]) -> None:
        self.check()
        slice_ = self.slice(tenant)
        if not (newer := list(filter(slice_.is_better, items))):
            return
        if self._whole:
            newer = late_merge.with_watermark(slice_, newer, self.last_seqno(slice_))
        if self._whole and self.replica.is_compared:
            self.put(slice_, newer)
        else:  # not passed on: it would overwrite a still newer item on a member that has yet to be merged
            self.replica.apply(tenant, newer)
            self._send(slice_, calls.Change(tenant, [], []), 0)

    def _unmerged(self) -> list[str]:
        """After a start with a bare majority, or of a replica that went on alone (cluster/control/holders.py)."""
        nodes = self.replica.shard.unmerged
        return [node for node in nodes if node in self.replica.shard.holders and self.state.usable(node)]

    def _adopt_late(self, node: str, artifacts: bool, tenant: bytes, items: list[Item]) -> None:
        items = late_merge.fitting(slice_ := self.slice(tenant), items, artifacts)
        may_be_stale = self.replica.is_compared or node in self.replica.stale_peers
        self.adopt(tenant, late_merge.harmless(slice_, items) if may_be_stale else items)

    async def _report_merged(self) -> None:
        reconciled = [node for node, (link, _) in self._links.items() if link.reconciled] + [
            self.env.node
        ] * self._whole
        cramped = [n for n, (link, _) in self._links.items() if link.awaits_copy and n in self.replica.shard.cramped]
        if merged := [node for node in self._unmerged() if node in (*reconciled, *cramped)]:
            await self.committed()
            await self.follower.propose(*(c.Merged(self.replica.number, self.term, node) for node in merged))

    # Who its members are

    async def _steer(self) -> None:
        await together(
            self._watch_links(),
            every(TICK_S, self._change_members, self._members_due),
            every(1.0, self._report_merged),
            every(1.0, self._choose_copies, self.replica.changed),
        )

    async def _watch_links(self) -> None:
        """The looks have a group that outlasts the ticks. That of the links may end before the last tick."""
        async with TaskGroup() as looks:
            await every(TICK_S, partial(self._tick, looks))

    async def _tick(self, looks: TaskGroup) -> None:
        if self._held:  # no call need wait for them, and the cluster may have ceased to make carbons
            self._want_carbons()
            self._advance()
        if self._is_tidy and self.facts.carbons.must_begin_or_end:
            self.facts.want_carbons()
        for link, _ in self._links.values():
            link.tick(min((peer.lateness_s for peer in self._awaited if peer is not link), default=0.0))
        for link in self._awaited:
            if link.is_overdue and not link.is_silent:
                looks.start(self._look_at(link))

    async def _look_at(self, link: Follower) -> None:
        if await self._lookout.is_down(link.node, self.replica.number, self.replica.shard.writers) and link.is_overdue:
            link.is_down = True
            self._members_due.notify()

    def _silent(self) -> list[str]:
        return [*(node for node, (link, _) in self._links.items() if link.is_silent), *self._failing_disks()]

    def _needed(self) -> list[str]:
        return needed(self.replica.shard, self.state.min_disks, self._may_have_more())

    def _may_have_more(self) -> list[str]:
        return [*self._unmerged(), *(node for node in self.replica.uncompared if node in self.replica.shard.holders)]

    async def _change_members(self) -> None:
        shard, notices, me, min_disks = self.replica.shard, self.env.notices, self.env.node, self.state.min_disks
        hindered = {*self._silent(), *self._others(notices.slow)}
        sound = [node for node in shard.members if node not in hindered]
        down = list(filter(self._lookout.was_just_down, shard.holders))
        available, cramped = await self._recruiter.look(self._needed(), sound, down)
        if not self.current or shard.epoch != self._epoch:
            return
        has_all = (k for k in self._awaited if k.reconciled and (k.node in shard.in_sync or self._keeps_up(k)))
        caught_up = [link.node for link in has_all] + [me] * self._whole
        late = [link.node for link in self._awaited if not link.is_prompt]
        look = Look(self._silent(), caught_up, available, notices.unfit, notices.slow, self._may_have_more(), late)
        look = look._replace(cramped=cramped, has_found_room=any(n in sound for n in {*shard.cramped} - {*cramped}))
        copied = [node for node, (link, _) in self._links.items() if link.reconciled]
        look = look._replace(awaited=awaited(self.state, shard, copied) if look.slow else ())
        change = steer(self.replica.number, shard, me, min_disks, look)
        if heir := self._relief():
            change = steer(self.replica.number, shard, heir, min_disks, Look(silent=[me]))
        if change:
            cramped += [node for node in shard.cramped if node not in (*cramped, *change.in_sync, *change.joining)]
            await self.follower.propose(replace(change, nbytes=self.replica.nbytes, cramped=tuple(cramped)))

    def _keeps_up(self, link: Follower) -> bool:
        """False for a former learner, until it has the writes that were acknowledged without it and shows them."""
        return link.synced >= self._committed and link.confirmed >= self._confirmable_at_epoch

    def _is_spare(self, node: str) -> bool:
        return self.replica.shard.holder(node).role is Role.JOINING and node not in self._needed()

    def _is_due_a_copy(self, node: str, spares: Container[str] = ()) -> bool:
        return node not in self.replica.shard.cramped and (node in spares or not self._is_spare(node))

    async def _choose_copies(self) -> None:
        has_spares = any(map(self._is_spare, self.replica.shard.joining))
        due = await recruiting.spares_to_fill(self.replica, self._silent()) if has_spares else []
        for node, (link, _) in self._links.items():
            link.is_due_a_copy = self._is_due_a_copy(node, due)

    def _relief(self) -> str | None:
        """Who should take over because this disk alone holds up the commits, if the shard can do without it."""
        shard = self.replica.shard
        links = [self._links[node][0] for node in self._others(shard.trusted) if node in self._links]
        is_behind = len(links) >= 2 and all(link.is_prompt and link.synced > self._synced for link in links)
        self._ticks_behind = self._ticks_behind + 1 if is_behind else 0
        return heirs(shard)[0] if self._ticks_behind * TICK_S > SLOW_DISK_S else None

    def _failing_disks(self) -> list[str]:
        """Members whose reserve has gone too. One in sync is given up only if the shard can then be written."""
        rooms = self._rooms()
        spent = [node for node in self.replica.shard.cramped if node in rooms and rooms[node].spare_bytes <= 0]
        spent = list(filter(self._is_spare, spent))  # such a spare is of no use once it is down to its reserve
        exhausted = self._others([node for node, room in rooms.items() if room.is_exhausted or node in spent])
        if all(room.spare_bytes > 0 for node, room in rooms.items() if node not in exhausted):
            return exhausted
        return [node for node in exhausted if node in self.replica.shard.joining]

    def _rooms(self) -> dict[str, Room]:
        rooms = {node: link.room for node, (link, _) in self._links.items() if link.room}
        return {self.env.node: room_on(self.env.disk, is_short_of_memory=self.env.is_short_of_memory())} | rooms

    # Writing

    def check(self) -> None:
        if not self.current:
            raise Unavailable(f"shard {self.replica.number} has a newer primary")

    async def propose(self, *commands: c.Command) -> int:
        """What it says of the shard's items. That holds only in its term, since a give-up may take back a commit."""
        try:
            return await self.follower.propose(*commands, term=Term(self.replica.number, self.term))
        except Refused as refusal:
            raise Unavailable(refusal.message) from None

    @property
    def is_writable(self) -> bool:
        return self._is_caught_up and self._is_tidy and self.replica.number not in self.state.snapshots.refills

    @property
    def _is_caught_up(self) -> bool:
        shard = self.replica.shard
        return (
            self._whole
            and self.replica.phase.may_write
            and shard.epoch == self._epoch
            and len(shard.writers) >= self.state.min_disks
            and all(self._links[node][0].reconciled for node in self._others(shard.trusted))
        )

    async def merged(self) -> None:
        """Then it has every acknowledged write, though some that are half made may have yet to be finished."""
        problem = f"shard {self.replica.number} has too few replicas in sync"
        await self._progress.until(
            lambda: not self.current or (self._is_checked and self._are_trusted_copied), WRITABLE_S, problem
        )
        self.check()

    async def writable(self, refilling: bool = False) -> None:
        """A shard that was given up is written only by its refill, until that has ended."""
        number, refills = self.replica.number, self.state.snapshots.refills
        if not refilling and number in refills:
            problem = f"shard {number} is being refilled"
            await self.follower.changed.until(lambda: number not in refills, WRITABLE_S, problem)
        problem = f"shard {number} has too few replicas in sync"
        await self._progress.until(
            lambda: not self.current or (self._is_caught_up and self._is_tidy), WRITABLE_S, problem
        )
        self.check()
        if self._uncommitted_bytes > UNCOMMITTED_BYTES:
            raise Overloaded(f"too many writes wait for the replicas of shard {self.replica.number}")

    def _nearly_full(self, rooms: dict[str, Room]) -> list[str]:
        """The members on whose disks a write would come out of the reserve."""
        return sorted([node for node, room in rooms.items() if room.spare_bytes <= self._uncommitted_bytes])

    @property
    def may_grow(self) -> bool:
        return not self._nearly_full(rooms := self._rooms()) and not _short_of_memory(rooms)

    @property
    def is_full(self) -> bool:
        """Whether a member's reserve has gone too."""
        return any(room.is_exhausted for room in self._rooms().values())

    def require_room(self) -> None:
        """Before a client's write adds anything. Deletions, purges and catching up do not ask."""
        if full := self._nearly_full(rooms := self._rooms()):
            problem = f"the disk of {', '.join(full)} is nearly full, so shard {self.replica.number} takes no writes"
            raise Refused(503, "disk_full", f"{problem} until there is room; searches and erasures go on")
        if self._held_bytes > UNCOMMITTED_BYTES:
            raise Overloaded(f"too many writes to shard {self.replica.number} wait for the recovery bundle")
        if self.facts.carbons.lacks_room:
            problem = f"the disk of the recovery bundle is nearly full, so shard {self.replica.number} takes no writes"
            raise Refused(503, "disk_full", f"{problem} until there is room; searches and erasures go on")
        if short := _short_of_memory(rooms):
            problem = f"the memory of {', '.join(short)} is nearly full, so shard {self.replica.number} takes no writes"
            raise Refused(503, "memory_full", f"{problem} until there is room; searches and erasures go on")

    def slice(self, tenant: bytes) -> Slice:
        self.check()
        slice_ = self.replica.slice(tenant)
        slice_.on_job = self.on_job
        return slice_

    def note(self, at: ReadIndex) -> None:
        """Of each call to this primary, before it is handled."""
        if at.position > self._read_index.position:
            self._read_index = at

    def view(self, tenant: bytes) -> View:
        """At least as fresh as every call so far."""
        self.slice(tenant)
        return cast(View, self.replica.view(tenant, self._read_index))

    def next_version(self, tenant: bytes, version: int) -> int:
        """Each term has its own range, so a version that an earlier primary gave out and lost is never given again."""
        return max(version, max(self.term, self.state.tenants[tenant].least_term) * VERSIONS_A_TERM) + 1

    def last_seqno(self, slice_: Slice) -> int:
        return max(slice_.catalog.last_seqno, self.term << TERM_SHIFT, LOST_SEQNO)

    def last_number(self, slice_: Slice) -> int:
        return max(slice_.catalog.last_number, self.term << TERM_SHIFT)

    def put(
        self, slice_: Slice, items: Sequence[Item], again: Sequence[Item] = (), frames: Frames | None = None
    ) -> None:
        """Stores numbered items here and starts them on their way. `again` are here already, and only sent."""
        self.check()
        first, heads = self._ticket + 1, slice_.catalog.heads
        records = (item.head.key for item in items if item.head.kind is Kind.RECORD)
        new = {key: (self.term, first) for key in records if key not in heads}
        frames, seqno, bytes_before = frames or {}, heads.last_seqno, self._uncommitted_bytes
        sent = [*again, *self.replica.apply(slice_.tenant, items, new=new, frames=frames, put=(self.term, first))]
        if heads.last_seqno > seqno:
            self._last_tickets[slice_.tenant] = first
        self.facts.note_changes(slice_.tenant, (item.head.key for item in sent))
        for key in list(filter(slice_.catalog.pending.__contains__, frames)):
            del frames[key]  # it repeats the draft, with which the item alone may fill a call
        for step in steps(sent, frames) if sent else ():  # small drafts may stand for large items; a call has a limit
            some = sent[step]
            its_new = [item.head.key for item in some if item.head.key in new]
            its_frames = {key: frames[key] for item in some if (key := item.head.key) in frames}
            size = sum(map(size_of, some))
            self._send(slice_, calls.Change(slice_.tenant, some, [], its_new, first, frames=its_frames), size)
        if any(may_wait(item.head) for item in sent):
            self._held.append((first, self._ticket, self._uncommitted_bytes - bytes_before))
            self._held_bytes += self._held[-1][2]

    def drop(self, slice_: Slice, keys: list[bytes]) -> None:
        """Forgets items on every member. Until the next purge, a crash may bring them back as they were last put."""
        self.check()
        self.replica.apply(slice_.tenant, [], keys)
        self.facts.carbons.note_drop(slice_.tenant)
        self._send(slice_, calls.Change(slice_.tenant, [], keys, is_lazy=True), sum(map(len, keys)))

    def _send(self, slice_: Slice, change: calls.Change, size: int) -> None:
        self._ticket += 1
        self._uncommitted.append((change, size, self._ticket))
        self._uncommitted_bytes += size
        self._unsynced[slice_] = False
        self._written.notify()
        for link, _ in self._links.values():
            link.push(change, size, self._ticket)

    async def _sync_own_disk(self) -> NoReturn:
        while True:
            if not self._unsynced:
                await self._written.wait()
            ticket, touched, self._unsynced = self._ticket, self._unsynced, {}
            await insist(partial(self.replica.sync, touched, (self.term, ticket) if self._is_checked else None))
            if self.current:  # a failed sync has closed the replica
                self._synced, self._ticks_behind = ticket, 0
                self._advance()

    def _advance(self) -> None:
        shard = self.replica.shard
        if self.current and shard.epoch == self._epoch and len(shard.writers) >= self.state.min_disks:
            self._committed = max(self._committed, min([self._synced, *(link.synced for link in self._awaited)]))
            while self._uncommitted and self._uncommitted[0][2] <= self._committed:
                self._uncommitted_bytes -= self._uncommitted.popleft()[1]
            while self._held and self._held[0][1] <= self._committed and self._are_trusted_copied:
                if self._lacks_carbon(self._held[0][1]):
                    break
                self._confirmable, _, size = self._held.popleft()
                self._held_bytes -= size
                self._newly_committed.notify()
            self.turns.let_in()
        self._progress.notify()

    @property
    def ticket(self) -> int:
        """That of the last change."""
        return self._ticket

    def note_copied(self, ticket: int) -> None:
        """The bundle has what earlier terms have left, and the puts through this ticket."""
        self._copied = max(self._copied, ticket)
        self._advance()

    def _lacks_carbon(self, ticket: int) -> bool:
        return self._copied < ticket and self.facts.carbons.are_needed

    def _want_carbons(self) -> None:
        if self._is_checked and self._lacks_carbon(self._held[-1][1] if self._held else 0):
            self.facts.want_carbons()

    @property
    def _are_trusted_copied(self) -> bool:
        """A confirmation also shows what earlier terms have left."""
        return all(link.is_copied or link.node not in self.replica.shard.trusted for link in self._awaited)

    async def _confirm(self, show: Callable[[int], Awaitable[None]]) -> NoReturn:
        """Has one member show the changes as they are committed."""
        ticket = 0
        while True:
            while ticket == self._confirmable:
                await self._newly_committed.wait()
            await insist(partial(show, ticket := self._confirmable))
            self._progress.notify()

    async def _show_on(self, link: Follower, ticket: int) -> None:
        """A learner may not have the records yet, and would hold them back for good if it were told too early."""
        if link.synced < self._committed:
            await link.drain()
        await link.confirm(ticket)

    async def _show(self, ticket: int) -> None:
        await self.replica.show((self.term, ticket))
        self.check()
        self._shown = max(self._shown, ticket)

    @property
    def unfinished(self) -> int | None:
        """The ticket of the first change that is not committed, or 0 if it has never been writable."""
        return 0 if not self._is_tidy else self._uncommitted[0][2] if self._uncommitted else None

    def is_uncommitted(self, keys: Container[bytes]) -> bool:
        """Whether any of these items is."""
        return any(item.head.key in keys for change, _, _ in self._uncommitted for item in change.items)

    def has_committed(self, tenant: bytes, seqno: int) -> bool:
        """Whether no power cut or failover can undo the stored item with this seqno. Ask only once it is writable."""
        waiting = (change for change, _, _ in self._uncommitted if change.tenant == tenant)
        return all(item.head.seqno != seqno for change in waiting for item in change.items)

    @property
    def _last_held(self) -> int:
        return self._held[-1][0] if self._held else self._confirmable

    async def committed(self) -> None:
        """Returns once all that has been put is on the disk of every member but the learners, and shown there."""
        self._want_carbons()
        await self._commit(self._ticket, self._last_held)

    async def synced(self) -> None:
        """As `committed`, but what waits for a carbon need not be shown yet."""
        await self._commit(self._ticket, self._confirmable)

    async def _commit(self, ticket: int, new: int) -> None:
        def is_done() -> bool:
            shown = min([self._shown, *(link.confirmed for link in self._awaited)])
            return self._committed >= ticket and shown >= new

        problem = f"the replicas of shard {self.replica.number} did not confirm in time"
        try:
            await self._progress.until(lambda: is_done() or not self.current, COMMIT_S, problem)
        except Unavailable:
            is_bundles_fault = self._committed >= ticket and self._lacks_carbon(new)
            raise Unavailable((is_bundles_fault and self.facts.obstacle) or problem) from None
        if not is_done():
            self.check()
        if ticket and self.replica.shard.trusted:
            await self._outdate_lost_disks()
        # A replica that was left out must stop answering, and its next freshness round tells it so.
        await self._announcer.announce(self._configured_at)
        await self.follower.published(self._configured_at)  # or a rebuilt control store might revoke these members

    async def vouched(self, tenant: bytes, keys: Sequence[bytes], judged: Sequence[bytes] = ()) -> None:
        """As `committed`, before a client is told of its write of these items. The bundle then has their facts.

        A reply that rests only on the items that were `judged`, and stores none, need not wait for others' carbons.
        """
        noted, slice_ = self.facts.last_of(keys), self.replica.find(tenant)
        seqno, ticket = slice_.catalog.last_seqno if slice_ else 0, self._last_tickets.get(tenant, 0)
        if not self.facts.carbons.are_needed:
            await self.committed()
            if keys:
                await self.facts.vouch(noted, tenant, seqno, ticket)
        elif keys:  # one write of the binder serves the facts and the carbon
            last, new = self._ticket, self._last_held
            await self.synced()
            await self.facts.vouch(noted, tenant, seqno, ticket)
            await self._commit(last, new)
        elif judged and slice_ and not any(key in slice_.unconfirmed for key in judged):
            await self.synced()
        else:
            await self.committed()

    async def flush(self, call: calls.Flush) -> int:
        """Before a purge. It waits for the learners too, since their queues here may hold what is to be purged."""
        await self.writable()
        ticket, new, signer = self._ticket, self._last_held, call.signer
        await self.committed()

        def is_done() -> bool:
            links = (link for link, _ in self._links.values())
            has_all = signer == self.env.node or (signer in self._links and self._links[signer][0].reconciled)
            return has_all and all(link.synced >= ticket and link.confirmed >= new for link in links)

        problem = f"a learner of shard {self.replica.number} has yet to catch up"
        await self._progress.until(lambda: is_done() or not self.current, COMMIT_S, problem)
        self.check()
        return self.state.position

    async def _outdate_lost_disks(self) -> None:
        """A write has counted on the disks that took their place, so none may come back and pass for whole."""
        shard = self.replica.shard
        if nodes := tuple(n for n, holder in shard.replicas.items() if n not in shard.trusted and holder.may_return):
            await self.follower.published(await self.propose(c.Outdated(self.replica.number, nodes)))
            self.check()


def _short_of_memory(rooms: dict[str, Room]) -> list[str]:
    """The members that are, if they are too many."""
    short = sorted([node for node, room in rooms.items() if room.is_short_of_memory])
    return short if too_many_short(len(short), len(rooms)) else []
