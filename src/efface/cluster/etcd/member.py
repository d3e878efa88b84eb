"""A node's part in etcd: it runs a member while the node is a control node, and repairs that member unaided.

Two rules hold through a crash at any step. A folder that may have forgotten something is never run again. A folder
is wiped only after a majority has committed that its identity is gone. Every step starts from etcd's current list
and the seat on disk, so an interrupted repair is simply begun again.
"""

import asyncio
import collections
import logging
from collections.abc import Mapping

from efface.base.config import pki
from efface.base.config.settings import NodeConfig
from efface.base.errors import Unavailable
from efface.base.net.allow_list import AllowList
from efface.base.net.rpc import Network
from efface.cluster.etcd.binary import Binary
from efface.cluster.etcd.calls import Bar, ControlSet, FoundEra, InterimVoters, LacksVote, SetControl
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.notes import Notebook, Seat, read_notes
from efface.cluster.etcd.process import Ending, Folder, Running, bar_withdrawn, diagnose, run_etcd
from efface.cluster.etcd.rollback_counters import RollbackDetector
from efface.cluster.etcd.roster import Registrar, Roster, client_url, peer_url
from efface.cluster.etcd.upkeep import Upkeep
from efface.cluster.etcd.version import Program

log = logging.getLogger(__name__)

BUSY_STEP_S = 0.2
CALM_STEP_S = 1.0
BYSTANDER_STEP_S = 5.0
RESTART_DELAY_MAX_S = 2.0
CRASHES_TO_GIVE_UP = 3
CRASH_MEMORY_S = 600.0
STRANDED_AFTER_S = 5.0
RESTART_S = 10.0  # a restart that is meant counts as no change of members for so long
REMIND_EVERY_S = 10.0
WITHOUT_MAJORITY = "If there will never be one, give the data folders to `efface restore --folder`"


class DiskWentBack(Exception):
    """The disk of a running node has turned out to be old. That verdict is recorded."""


class EraEnded(Exception):
    """The node has entered another era, and that is recorded."""


class EtcdMember:
    """Call `check_disk`, then `run`."""

    def __init__(self, config: NodeConfig, net: Network) -> None:
        self._config = config
        self._loop = asyncio.get_running_loop()
        self._notebook = Notebook(config)
        self._notes = self._notebook.notes
        self._rollback_detector = RollbackDetector(config, net, self._notebook)
        self._folder = Folder(config)
        self._program = Program(config)
        self._crashes: collections.deque[float] = collections.deque(maxlen=CRASHES_TO_GIVE_UP)
        self._voters: set[str] = set()  # peer URLs; empty while this node is not sure
        self._remind_at = 0.0
        self._era = self._notes.control.era  # that the node's other processes run in
        self._to_found: ControlSet | None = None
        self._is_held = False
        self._etcd: Running | None = None
        self._binary: Binary | None = None
        self._registrar: Registrar | None = None
        self._to_bar = AllowList()
        self._restart: tuple[float, set[str]] = 0.0, set()  # when it should be over, and the voters before it
        net.handle(Bar, self._on_bar)
        net.handle(LacksVote, lambda _: self._lacks_vote())
        net.handle(InterimVoters, self._interim_voters)
        net.handle(FoundEra, self._on_found_era)
        net.handle(SetControl, self._on_set_control)

    @property
    def pid(self) -> int | None:
        """Of the etcd process, while one runs."""
        return self._etcd.pid if self._etcd else None

    @property
    def binary(self) -> Binary | None:
        """Of the etcd process, while one runs."""
        return self._binary if self._etcd else None

    @property
    def disk_is_current(self) -> bool:
        return self._notes.rollback_counter > 0 and not self._notes.is_old

    async def check_disk(self) -> bool:
        """False for an old or emptied disk. Waits for peers if it needs them.

        If too few answer and the bundle shows nothing against the disk, the node's other processes may start, so that
        it can take part in a recovery. They serve nothing, and etcd is held back, until `run` has a verdict.
        """
        if self._is_wanted() and not self._config.settings.etcd_endpoints:
            await self._find_binary()  # a node that cannot run etcd should say so before it waits for anyone
        self._is_held = not await self._rollback_detector.check_disk(to_the_end=False)
        self._era = read_notes(self._config).control.era  # as the others read it: a newer one may have come since
        return self.disk_is_current

    async def run(self) -> None:
        """Runs until cancelled, and then stops etcd. After DiskWentBack or EraEnded the node must start again."""
        if self._notes.rollback_counter == 0:
            raise RuntimeError("check_disk must come before run")
        if self._is_held:
            await self._await_verdict()
        gateway = Gateway(pki.peer_context(self._config.folder, server=False))
        tasks = [asyncio.create_task(self._rollback_detector.run()), asyncio.create_task(self._await_next_era())]
        if not self._config.settings.etcd_endpoints:
            upkeep = Upkeep(gateway, self._config.cluster_id + self._era.suffix)
            self._registrar = Registrar(gateway)
            tasks.append(asyncio.create_task(self._attend(self._registrar, upkeep)))
        try:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in reversed(tasks):  # etcd first, so that the last rollback counter follows its last write
                task.cancel()
                await asyncio.wait([task])
            self._registrar = None
            await gateway.close()
        ended.pop().result()
        if not self._is_era_over():
            raise DiskWentBack("a peer knows a later state of this node's disk")
        await self._enter_next_era()
        raise EraEnded

    async def _await_verdict(self) -> None:
        """The counter stands still meanwhile, or it might overtake the one by which a peer knows the disk to be old."""
        judging = asyncio.create_task(self._rollback_detector.check_disk(to_the_end=True))
        try:
            while not (judging.done() or self._is_era_over()):
                await asyncio.wait([judging], timeout=BUSY_STEP_S)
        finally:
            judging.cancel()
            await asyncio.wait([judging])
        if judging.cancelled():
            self._notes.unvouched = True  # the voters of the new era will know no more of it
            await self._enter_next_era()
            raise EraEnded
        judging.result()
        if not self.disk_is_current:
            raise DiskWentBack("a peer knows a later state of this node's disk")

    def _on_found_era(self, call: FoundEra) -> None:
        self._to_found = call.control if call.control.era.number > self._notes.control.era.number else None

    def _is_era_over(self) -> bool:
        return self._to_found is not None or self._notes.control.era != self._era

    async def _await_next_era(self) -> None:
        while not self._is_era_over():
            await asyncio.sleep(BUSY_STEP_S)

    async def _enter_next_era(self) -> None:
        """The earlier era's folder is of no more use: a majority of all nodes has left that etcd for good."""
        log.warning("the control store has been made anew, and this node starts again to follow it")
        await self._folder.wipe()
        self._notes.seat = Seat.NONE
        if self._to_found:
            self._rollback_detector.adopt(self._to_found)
            if self._notes.control is self._to_found:
                self._notes.seat = Seat.FOUNDING
        await self._notebook.save()

    def _on_set_control(self, call: SetControl) -> bool:
        self._rollback_detector.adopt(ControlSet(call.members, call.position, self._era))
        over_at, before = self._restart
        voters = self._voters or (before if self._loop.time() < over_at else set())
        return bool(self._config.settings.etcd_endpoints) or voters == set(map(peer_url, call.members))

    async def _interim_voters(self, _: InterimVoters) -> list[str]:
        if self._registrar is None or self._voters == self._wanted():
            return []
        voters = _voters_of(await self._registrar.glance([client_url(self._config.me), *self._others()]))
        return [] if voters == self._wanted() else sorted(voters)

    def _on_bar(self, call: Bar) -> bool:
        self._to_bar = AllowList(withdrawn=call.withdrawn)
        is_back = self._etcd is not None and self._bars_all(self._etcd.barred) and bool(self._voters)
        return bool(self._config.settings.etcd_endpoints) or is_back

    def _bars_all(self, allow_list: AllowList) -> bool:
        return allow_list.including(self._to_bar) == allow_list

    async def _is_to_restart(self, etcd: Running) -> bool:
        """Only if the next process would start, and would bar all that it should."""
        if self._bars_all(etcd.barred) or not self._folder.has_room():
            return False
        return self._bars_all(await asyncio.to_thread(bar_withdrawn, self._config))

    async def _attend(self, registrar: Registrar, upkeep: Upkeep) -> None:
        config, delay_s = self._config, BUSY_STEP_S
        while True:
            started = self._loop.time()
            try:
                if self._notes.seat is Seat.TRUSTED and not self._folder.has_log():
                    await self._give_up_seat("its folder is empty")
                if self._notes.seat is Seat.FOUNDING:
                    founders = [one for one in config.founders if one.name in config.control]
                    founders = [config.me] if self._era.number else founders
                    await self._serve(registrar, upkeep, {one.name: peer_url(one) for one in founders})
                elif self._notes.seat is Seat.TRUSTED:
                    await self._serve(registrar, upkeep, {config.me.name: peer_url(config.me)})
                elif self._is_wanted() or self._folder.path.exists():
                    await self._rejoin(registrar, upkeep)
                else:
                    await self._stand_by(registrar)
            except (Unavailable, OSError) as error:
                self._voters = set()
                self._remind(f"this node's etcd member is waiting: {error}")
            was_steady = self._loop.time() - started > 2 * RESTART_DELAY_MAX_S
            delay_s = BUSY_STEP_S if was_steady else min(1.3 * delay_s, RESTART_DELAY_MAX_S)
            await asyncio.sleep(delay_s)

    async def _stand_by(self, registrar: Registrar) -> None:
        """Outside the control set there is only the list of voters to keep up with."""
        look_at = 0.0
        while not self._is_wanted():
            if self._loop.time() >= look_at or self._voters != self._wanted():
                look_at = self._loop.time() + BYSTANDER_STEP_S
                self._note_voters(await registrar.glance(self._others()))
            await asyncio.sleep(CALM_STEP_S)

    async def _rejoin(self, registrar: Registrar, upkeep: Upkeep) -> None:
        """Removes this node's old identity and folder. Then, if the node is wanted, runs it as a new learner."""
        me = self._config.me
        self._voters = set()
        try:
            roster = await registrar.current(self._others())
        except Unavailable as error:
            raise Unavailable(f"it needs a majority of the members without itself. {WITHOUT_MAJORITY}") from error
        if old := roster.find(me):
            log.info("removing this node's old etcd identity")
            await registrar.remove(roster.url, old.id)
        await self._folder.wipe()
        if not self._is_wanted():
            return
        await self._find_binary()
        if not self._folder.has_room():
            raise Unavailable("the disk is full")
        if any(member.is_learner and member is not old for member in roster.members):
            raise Unavailable("another node is joining")
        roster = await registrar.add_learner(roster.url, me)
        log.info("joining etcd as a learner")
        mine = roster.find(me)
        peers = {me.name if member is mine else member.id: member.peer_url for member in roster.members}
        await self._serve(registrar, upkeep, peers, joining_as=mine.id if mine else None)

    async def _serve(
        self, registrar: Registrar, upkeep: Upkeep, peers: Mapping[str, str], joining_as: str | None = None
    ) -> None:
        """Runs etcd until it ends, must start again, or is found to be a member no longer."""
        founding = self._notes.seat is Seat.FOUNDING
        async with run_etcd(binary := await self._find_binary(), self._config, peers, founding, self._era) as etcd:
            self._etcd, self._binary = etcd, binary
            tending = asyncio.create_task(self._tend(registrar, upkeep, etcd, joining_as))
            try:
                await asyncio.wait([etcd.ended, tending], return_when=asyncio.FIRST_COMPLETED)
            finally:
                self._etcd, self._voters = None, set()
                tending.cancel()
                await asyncio.wait([tending])
        if tending.cancelled():
            await self._judge_ending(registrar, etcd)
        elif reason := tending.result():
            await self._give_up_seat(reason)

    async def _tend(self, registrar: Registrar, upkeep: Upkeep, etcd: Running, joining_as: str | None) -> str | None:
        """Looks after a running member. Returns why the member must go, or None if etcd must only start again."""
        url = client_url(self._config.me)
        led_at = self._loop.time()
        while True:
            is_settled = False
            try:
                if self._notes.seat is Seat.FOUNDING and self._folder.has_log():
                    await self._take_seat()
                if self._loop.time() - led_at > STRANDED_AFTER_S:
                    led_at = self._loop.time()
                    if await self._was_removed(registrar):
                        return "it was removed"
                status = await registrar.status(url)
                if joining_as not in (None, status.header.member_id):
                    return "a lagging peer gave it its old identity"
                if not status.leader:
                    raise Unavailable("etcd has no leader")
                led_at = self._loop.time()
                if status.is_learner:
                    await self._take_seat()  # first, or a crash could leave a voter that never runs again
                    await registrar.promote((await registrar.current(self._others())).url, status.header.member_id)
                    log.info("this node's etcd member has caught up, and votes")
                else:
                    roster = await registrar.glance([url])
                    if _voters_of(roster) != self._voters:
                        # A member syncs that an entry is committed only with the next entry. Until then a crash
                        # makes it forget a change of voters, and a bare majority could elect no leader.
                        roster = await registrar.current([url])
                    self._note_voters(roster)
                    await self._program.note()
                    if await self._is_to_restart(etcd):
                        log.info("starting etcd again, to end the connections of removed nodes")
                        self._restart = self._loop.time() + RESTART_S, self._voters
                        return None
                    is_settled = self._voters == self._wanted()
                    if status.is_leader:
                        await upkeep.step(status, roster, self._wanted())
            except (Unavailable, OSError) as error:
                self._voters = set()
                log.debug("etcd is not ready: %s", error)
            await asyncio.sleep(CALM_STEP_S if is_settled else BUSY_STEP_S)

    async def _judge_ending(self, registrar: Registrar, etcd: Running) -> None:
        if self._notes.seat is Seat.FOUNDING and self._folder.has_log():
            await self._take_seat()
        ending = diagnose(etcd.ended.result(), etcd.output, self._folder.has_room())
        if ending is Ending.FORGOT:
            await self._give_up_seat(f"it {ending.value}")
            return
        if ending is Ending.CRASHED and self._notes.seat is not Seat.NONE and await self._was_removed(registrar):
            await self._give_up_seat("it was removed")
            return
        log.warning("etcd %s, and will be started again: %s", ending.value, etcd.last_words())
        if ending is Ending.CRASHED and self._notes.seat is not Seat.NONE:
            self._crashes.append(now := self._loop.time())
            if len(self._crashes) == CRASHES_TO_GIVE_UP and now - self._crashes[0] < CRASH_MEMORY_S:
                await registrar.current(self._others())  # unless the others can do without it, keep trying the folder
                await self._give_up_seat("it keeps crashing")

    async def _was_removed(self, registrar: Registrar) -> bool:
        try:
            return (await registrar.current(self._others())).find(self._config.me) is None
        except Unavailable:
            return False

    async def _take_seat(self) -> None:
        self._notes.seat = Seat.TRUSTED
        await self._notebook.save()

    async def _give_up_seat(self, reason: str) -> None:
        log.log(logging.WARNING if self._is_wanted() else logging.INFO, "retiring this node's etcd member: %s", reason)
        self._notes.seat = Seat.NONE
        self._crashes.clear()
        await self._notebook.save()

    async def _find_binary(self) -> Binary:
        return await self._program.find(self._others())

    def _lacks_vote(self) -> bool:
        runs_etcd = self._is_wanted() and not self._config.settings.etcd_endpoints
        return runs_etcd and peer_url(self._config.me) not in self._voters

    def _note_voters(self, roster: Roster) -> None:
        self._voters = _voters_of(roster)

    def _remind(self, message: str) -> None:
        if self._loop.time() >= self._remind_at:
            self._remind_at = self._loop.time() + REMIND_EVERY_S
            log.warning(message)

    def _wanted(self) -> set[str]:
        return set(map(peer_url, self._notes.control.members))

    def _is_wanted(self) -> bool:
        return peer_url(self._config.me) in self._wanted()

    def _others(self) -> list[str]:
        """Where to find etcd without this node's member."""
        known = (*self._notes.control.members, *self._notes.former)
        return [client_url(member) for member in known if member.name != self._config.me.name]


def _voters_of(roster: Roster) -> set[str]:
    return {member.peer_url for member in roster.members if not member.is_learner}
