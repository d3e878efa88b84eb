"""Keeps this node's rollback counter rising, remembers its peers', and gathers the evidence on its own disk."""

import asyncio
import contextlib
import itertools
import logging

from efface.base.config.settings import Member, NodeConfig
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Network
from efface.base.tasks import TaskGroup
from efface.bundle import founding
from efface.bundle.stores.places import open_store
from efface.bundle.succession import follow_moves
from efface.bundle.tail import Bundle
from efface.cluster.etcd import calls, history
from efface.cluster.etcd.calls import (
    ControlSet,
    DiskRecovered,
    Recall,
    Recollection,
    RollbackCounters,
    SwapRollbackCounters,
)
from efface.cluster.etcd.notes import Notebook, Seat
from efface.cluster.etcd.verdict import Verdict, judge, judge_alone

log = logging.getLogger(__name__)

RISE_EVERY_S = 0.2
RISES_PER_REPORT = 5  # for a node outside the control set, of which there may be hundreds
RISES_PER_BRIEFING = 25  # how often a node passes on all that it has heard, for peers that are new or have forgotten
FORMER_KEPT = 10
CALL_TIMEOUT_S = 1.0
ASK_AGAIN_S = 0.05
REMIND_EVERY_S = 10.0
LOOK_S = 2.0
STRAGGLERS_S = 5.0  # a bare majority waits this long for the rest, whose word would spare it a merge of its replicas
LEAP = 1 << 32  # takes a new history of the disk past every rollback counter of the lost one, heard or not
_UNFOUNDED = (
    "waiting, since this node's disk is empty and %s shows neither its cluster nor that it is a new one. If the cluster"
    " has run, bring its recovery bundle back. Only if it is new, run `efface found %s`"
)


class RollbackDetector:
    def __init__(self, config: NodeConfig, net: Network, notebook: Notebook) -> None:
        self._config, self._net, self._notebook = config, net, notebook
        self._me = config.me.name
        self._notes = notebook.notes
        self._heard_first_hand: set[str] = set()
        self._swapping: set[str] = set()
        self._cannot_save = self._is_checked = False
        self._began_s = asyncio.get_running_loop().time()
        self._own_counter_heard = 0
        self._acquaintances = [*(one for one in config.founders if one != config.me), *history.known_peers(config)]
        self._noted_peers: list[Member] = []
        self._is_answered = False  # by a control node, since the last briefing
        self._learn_addresses()
        net.handle(SwapRollbackCounters, self._on_swap)
        net.handle(calls.EnterEra, lambda call: self.adopt(call.control))
        net.handle(Recall, self._on_recall)
        net.handle(DiskRecovered, self._on_recovered)
        net.handle(calls.GetStanding, self._on_get_standing)
        net.handle(calls.BootWitnessed, self._on_witnessed)
        net.handle(calls.ShowBundle, self._on_bundle_shown)

    def adopt(self, control: ControlSet) -> None:
        """Takes a newer control set. It is on disk after the next rise."""
        notes = self._notes
        if control.era.number > notes.control.era.number:
            notes.control, notes.former, notes.seat = control, [], Seat.NONE
            self._learn_addresses()
        elif control.era == notes.control.era and control.position > notes.control.position and control.members:
            former = [member for member in (*notes.control.members, *notes.former) if member not in control.members]
            notes.control, notes.former = control, former[:FORMER_KEPT]
            self._learn_addresses()

    async def check_disk(self, to_the_end: bool) -> bool:
        """Waits for a verdict, and records it. False if it gives up, since only the bundle speaks for the disk."""
        notes = self._notes
        if not notes.is_old:
            notes.found_counter = notes.rollback_counter
        verdict, highest = await self._gather_verdict(to_the_end)
        if self._own_counter_heard > notes.rollback_counter:  # from a peer that was not asked
            verdict = Verdict.OLD
        if verdict is Verdict.UNDECIDED:
            return False
        if verdict is Verdict.FIRST_START:
            if highest:
                log.warning("this node has run before, but no node holds anything of that: starting afresh")
            founds = self._me in self._config.control and not notes.control.era.number
            notes.seat = Seat.FOUNDING if founds else Seat.NONE
            await self._save(highest + LEAP)
            # Peers hear of the node before it acts, or a return with an empty disk could pass for a first start.
            await asyncio.gather(*(self._swap(peer, []) for peer in self._peers()))
        elif verdict is Verdict.OLD:
            await self._record_old(highest)
        else:
            if verdict is Verdict.UNVOUCHED:
                log.warning("starting with a bare majority, since the recovery bundle shows nothing against this disk")
                notes.unvouched = True
            await self._save(notes.rollback_counter + 1)
        return True

    async def run(self) -> None:
        """Runs until cancelled, or until a peer shows that the disk is old after all."""
        notes, self._is_checked = self._notes, True
        try:
            async with TaskGroup() as swaps:
                for rise in itertools.count():
                    # As when a machine is restored with its memory.
                    if self._own_counter_heard > notes.rollback_counter:
                        await self._record_old(self._own_counter_heard)
                        break
                    if self._is_control() or rise % RISES_PER_REPORT == 0:
                        about = list(notes.heard) if rise % RISES_PER_BRIEFING == 0 else self._peers()
                        for peer in {*self._peers(), *self._last_resorts(rise)} - self._swapping:
                            swaps.start(self._swap(peer, about))
                    await asyncio.sleep(RISE_EVERY_S)
                    await self._try_to_save(notes.rollback_counter + 1)
                    await self._note_peers()
        finally:
            await self._try_to_save(notes.rollback_counter + 1)  # every copy taken while the node ran is now behind

    def _last_resorts(self, rise: int) -> list[str]:
        """The control nodes that this node knows of may all have been replaced, or be only itself as it once was."""
        if rise % RISES_PER_BRIEFING:
            return []
        was_answered, self._is_answered = self._is_answered, False
        return [] if was_answered else [member.name for member in self._acquaintances]

    async def _note_peers(self) -> None:
        control = self._notes.control
        if control.position and self._peers() and control.members != self._noted_peers:
            self._noted_peers = control.members
            await asyncio.to_thread(history.note_peers, self._config, control.members)

    async def _gather_verdict(self, to_the_end: bool) -> tuple[Verdict, int]:
        """Also returns the highest rollback counter that anyone showed."""
        loop = asyncio.get_running_loop()
        disk, memory = self._notes.rollback_counter, self._notebook.counter_in_memory()
        answers: dict[str, Recollection] = {}
        started, remind_at = self._began_s, loop.time() + 2
        verdict, bundled = judge_alone(disk, memory), None
        while verdict is Verdict.UNDECIDED:
            # The only control node has no quorum to ask, but another founder may still know better.
            asked = self._peers() or [member.name for member in self._config.founders if member.name != self._me]
            others = [member.name for member in history.known_peers(self._config)]
            recalled = asyncio.gather(*(self._recall(peer, answers) for peer in {*asked, *others}))
            bundled = await self._counter_in_bundle() if bundled is None else bundled
            await recalled
            peers = self._peers() or asked
            counted = [answer for peer, answer in answers.items() if peer in peers or answer.rollback_counter > disk]
            control, had_data = len(self._notes.control.members), history.had_data(self._config)
            if not disk:  # it founds a cluster only once they have said that there is none
                control = len(peers) + self._is_control()
            verdict = judge(disk, memory, counted, control, self._is_control(), bundled, had_data)
            if lacks_word := verdict is Verdict.FIRST_START and bundled is None and not await self._may_found():
                verdict = Verdict.UNDECIDED
            if verdict is Verdict.UNVOUCHED and loop.time() < started + STRAGGLERS_S:
                verdict = Verdict.UNDECIDED
            is_plausible = disk and bundled is not None and not self._notes.is_old
            if verdict is not Verdict.UNDECIDED or (
                is_plausible and not to_the_end and loop.time() >= started + STRAGGLERS_S
            ):
                break
            if loop.time() >= remind_at:
                remind_at += REMIND_EVERY_S
                if lacks_word:
                    log.warning(_UNFOUNDED, self._config.settings.bundle_path, self._config.folder)
                    continue
                log.warning(
                    "waiting for %s, to learn whether %s. If they are gone for good, see `efface cluster recover`"
                    " and `efface restore`",
                    ", ".join(peer for peer in peers if peer not in answers),
                    "this disk is current" if disk else "this node has run before",
                )
            await asyncio.sleep(min(1, max(ASK_AGAIN_S, (loop.time() - started) / 20)))
        shown = [
            memory or 0,
            bundled or 0,
            self._own_counter_heard,
            *(answer.rollback_counter for answer in answers.values()),
        ]
        return verdict, max(disk, *shown)

    async def _may_found(self) -> bool:
        if not founding.is_lone_founder(self._config):
            return True
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(LOOK_S):
                return await founding.is_allowed(self._config, open_store(self._config.settings.bundle_path))
        return False

    async def _counter_in_bundle(self) -> int | None:
        """None unless the cluster keeps its log there."""
        place = self._notes.bundle_moved_to or self._config.settings.bundle_path
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(LOOK_S):
                first = Bundle.of(self._config, open_store(place))
                tail = (await follow_moves(first, open_store, only_reads=True))[1]
            if tail and tail.position:
                return tail.rollback_counters.get(self._me, 0)
        return None

    async def _recall(self, peer: str, answers: dict[str, Recollection]) -> None:
        with contextlib.suppress(Unavailable):
            answers[peer] = await self._net.call(Address(peer, "supervisor"), Recall(self._me), CALL_TIMEOUT_S)
            self.adopt(answers[peer].control)

    async def _swap(self, peer: str, about: list[str]) -> None:
        self._swapping.add(peer)
        try:
            request = SwapRollbackCounters(self._rollback_counters(about))
            self._hear(await self._net.call(Address(peer, "supervisor"), request, CALL_TIMEOUT_S))
            self._is_answered |= peer in self._peers()
        except Unavailable:
            pass
        finally:
            self._swapping.discard(peer)

    async def _on_swap(self, call: SwapRollbackCounters) -> RollbackCounters:
        is_stranger = call.mine.node not in self._notes.heard
        self._hear(call.mine)
        if is_stranger:
            await self._try_to_save()
        return self._rollback_counters([call.mine.node, *self._peers()])

    def _on_recall(self, call: Recall) -> Recollection:
        notes = self._notes
        forgot = notes.rollback_counter == 0 or notes.is_old
        rollback_counter, stayed_up = notes.heard.get(call.node, 0), call.node in self._heard_first_hand
        return Recollection(rollback_counter, stayed_up, forgot, notes.control)

    def _on_get_standing(self, _: calls.GetStanding) -> calls.Standing:
        if not self._is_checked:  # so the node neither appends to the log nor serves
            raise Unavailable("this node has yet to learn whether its disk is current")
        notes = self._notes
        lost_counter = max(notes.lost_counter, self._own_counter_heard) if notes.is_old else 0
        return calls.Standing(notes.unvouched, notes.found_counter, lost_counter, notes.was_trusted)

    async def _on_recovered(self, _: DiskRecovered) -> None:
        if self._notes.is_old:
            self._notes.is_old = False
            await self._try_to_save(self._notes.rollback_counter + 1)
            await asyncio.gather(*(self._swap(peer, []) for peer in self._peers()))  # before it stores anything

    async def _on_witnessed(self, _: calls.BootWitnessed) -> None:
        self._notes.unvouched = self._notes.was_trusted = False
        await asyncio.to_thread(history.note_data, self._config)

    def _on_bundle_shown(self, call: calls.ShowBundle) -> dict[str, int]:
        self._notes.bundle_moved_to = call.moved_to
        self._own_counter_heard = max(self._own_counter_heard, call.rollback_counter)
        return self._rollback_counters(list(self._notes.heard)).rollback_counters

    def _rollback_counters(self, about: list[str]) -> RollbackCounters:
        # Passing on what we heard lets a peer speak for a node that it could not reach itself.
        notes = self._notes
        rollback_counters = {node: notes.heard[node] for node in about if node in notes.heard}
        # An old disk keeps its counter to itself until it is refilled, so that the right one can still be put back.
        own = {self._me: notes.rollback_counter} if notes.rollback_counter and not notes.is_old else {}
        return RollbackCounters(self._me, rollback_counters | own, notes.control)

    def _hear(self, news: RollbackCounters) -> None:
        heard = self._notes.heard
        for node, rollback_counter in news.rollback_counters.items():
            if node == self._me:
                self._own_counter_heard = max(self._own_counter_heard, rollback_counter)
            elif rollback_counter > heard.get(node, 0):
                heard[node] = rollback_counter
                if node == news.node:
                    self._heard_first_hand.add(node)
        self.adopt(news.control)

    async def _record_old(self, highest: int) -> None:
        notes = self._notes
        log.warning(
            "the data folder is %s: this node will catch up before it serves",
            "old" if notes.rollback_counter else "empty",
        )
        if not notes.is_old:
            notes.found_counter, notes.lost_counter = notes.rollback_counter, highest
        notes.is_old, notes.seat = True, Seat.NONE
        await self._save(highest + LEAP)

    async def _save(self, rollback_counter: int) -> None:
        while not await self._try_to_save(rollback_counter):
            await asyncio.sleep(1)

    async def _try_to_save(self, rollback_counter: int = 0) -> bool:
        try:
            await self._notebook.save(rollback_counter)
        except OSError as error:
            if not self._cannot_save:
                log.error("cannot write to the data folder, and will keep trying: %s", error)
            self._cannot_save = True
        else:
            self._cannot_save = False
        return not self._cannot_save

    def _peers(self) -> list[str]:
        return [member.name for member in self._notes.control.members if member.name != self._me]

    def _is_control(self) -> bool:
        return any(member.name == self._me for member in self._notes.control.members)

    def _learn_addresses(self) -> None:
        for member in (*self._acquaintances, *self._notes.control.members):
            self._net.learn(member.name, member.host, member.port)
