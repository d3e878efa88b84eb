"""A primary watches its members, and proposes the changes that steering.py asks for."""

import asyncio
from functools import partial

from msgspec.structs import replace

from efface.base.tasks import Signal, TaskGroup, attempt, attempt_all, every, together
from efface.cluster.control import commands as c
from efface.shard import calls
from efface.shard.replication import recruiting
from efface.shard.replication.failure_detector import FailureDetector
from efface.shard.replication.peer_stream import TICK_S, PeerStream
from efface.shard.replication.primary import Primary, Stage
from efface.shard.replication.returning import Returning
from efface.shard.replication.steering import Look, awaited, heirs, steer

SLOW_DISK_S = 3.0  # that its own sync may take longer than the others'
HOME_S = 3.0  # that a primary which has just started waits for the bundle's home


class Reconfiguring:
    def __init__(self, primary: Primary, failure_detector: FailureDetector, returning: Returning) -> None:
        self._primary, self._replica, self._members = primary, primary.replica, primary.members
        self._env, self._state, self._failure_detector = primary.env, primary.state, failure_detector
        self._epoch_began = -1, 0  # the epoch of the links, and a ticket that no change before it exceeds
        self._recruiter = recruiting.Recruiter(primary.replica, returning)
        self._due = Signal()
        self._behind_at, self._ticks_behind = 0, 0  # of one sync of its own, since the others have ended theirs

    async def run(self) -> None:
        await together(
            self._watch_links(),
            every(TICK_S, self._change_members, self._due),
            every(1.0, self._report_merged),
            self._yield_if_home_is_away(),
            every(1.0, self._choose_copies, self._replica.changed),
        )

    async def _watch_links(self) -> None:
        """The looks have a group that outlasts the ticks. That of the links may end before the last tick."""
        async with TaskGroup() as looks:
            await every(TICK_S, partial(self._tick, looks))

    async def _tick(self, looks: TaskGroup) -> None:
        members = self._members
        self._primary.tick()
        for link in members.links.values():
            link.tick(min((peer.lateness_s for peer in members.awaited if peer is not link), default=0.0))
        for link in members.awaited:
            if link.is_overdue and not link.is_silent:
                looks.start(self._look_at(link))

    async def _look_at(self, link: PeerStream) -> None:
        replica = self._replica
        if await self._failure_detector.is_down(link.node, replica.number, replica.shard.writers) and link.is_overdue:
            link.is_down = True
            self._due.notify()

    def _silent(self) -> list[str]:
        return [*(node for node, link in self._members.links.items() if link.is_silent), *self._failing_disks()]

    def _itself_if_whole(self) -> list[str]:
        return [self._env.node] if self._primary.stage >= Stage.WHOLE else []

    def _note_settled(self) -> None:
        """The probes pass it on, so that a former member can sweep, and so make room for the rest of its copy."""
        primary, epoch = self._primary, self._members.epoch
        if self._epoch_began[0] != epoch:
            self._epoch_began = epoch, primary.commits.ticket
        if primary.stage >= Stage.TIDY and primary.commits.committed >= self._epoch_began[1]:
            self._replica.settled = max(self._replica.settled, self._epoch_began)

    async def _change_members(self) -> None:
        replica, members, notices, me = self._replica, self._members, self._env.notices, self._env.node
        shard, min_disks = replica.shard, self._state.min_disks
        hindered = {*self._silent(), *members.others(notices.slow)}
        sound = [node for node in shard.members if node not in hindered]
        down = list(filter(self._failure_detector.was_just_down, shard.holders))
        self._note_settled()
        available, out_of_space = await self._recruiter.look(members.needed(), sound, down)
        if not self._primary.current or shard.epoch != members.epoch:
            return
        has_all = (k for k in members.awaited if k.reconciled and (k.node in shard.in_sync or members.keeps_up(k)))
        caught_up = [link.node for link in has_all] + self._itself_if_whole()
        late = [link.node for link in members.awaited if not link.is_prompt]
        look = Look(self._silent(), caught_up, available, notices.unfit, notices.slow, members.may_have_more(), late)
        look = look._replace(
            out_of_space=out_of_space, has_found_room=any(n in sound for n in {*shard.out_of_space} - {*out_of_space})
        )
        copied = [node for node, link in members.links.items() if link.reconciled]
        look = look._replace(awaited=awaited(self._state, shard, copied) if look.slow else ())
        change = steer(replica.number, shard, me, min_disks, look)
        if heir := self._relief():
            change = steer(replica.number, shard, heir, min_disks, Look(silent=[me]))
        if change:
            out_of_space += [
                node for node in shard.out_of_space if node not in (*out_of_space, *change.in_sync, *change.joining)
            ]
            await replica.follower.propose(replace(change, nbytes=replica.nbytes, out_of_space=tuple(out_of_space)))

    async def _yield_if_home_is_away(self) -> None:
        """A replica that has gone on serving knows what was shown, and needs only a mirror to lead."""
        replica, write_backups = self._replica, self._primary.recovery_records.write_backups

        async def serving(node: str) -> str | None:
            call = calls.IsServing(replica.number, self._state.position)
            return node if await self._env.net.call(self._env.store_of(node, replica.number), call, HOME_S) else None

        while write_backups.need_manifest and self._state.bundle.mirrors.written:
            await asyncio.sleep(HOME_S)
            shard = replica.shard
            heir = next(filter(None, await attempt_all(map(serving, heirs(shard)))), None)
            if heir and write_backups.need_manifest and self._primary.current:
                roles = shard.in_sync, shard.joining, shard.suspect, shard.learners
                await attempt(replica.follower.propose(c.Configure(replica.number, shard.epoch, heir, *roles)))

    async def _report_merged(self) -> None:
        replica, links = self._replica, self._members.links
        reconciled = [node for node, link in links.items() if link.reconciled] + self._itself_if_whole()
        out_of_space = [node for node, link in links.items() if link.awaits_copy and node in replica.shard.out_of_space]
        if merged := [node for node in self._members.unmerged() if node in (*reconciled, *out_of_space)]:
            await self._primary.committed()
            await replica.follower.propose(*(c.Merged(replica.number, self._primary.term, node) for node in merged))

    async def _choose_copies(self) -> None:
        members = self._members
        has_spares = any(map(members.is_spare, self._replica.shard.joining))
        due = await recruiting.spares_to_fill(self._replica, self._silent()) if has_spares else []
        for node, link in members.links.items():
            link.is_due_a_copy = members.is_due_a_copy(node, due)

    def _relief(self) -> str | None:
        """Who should take over because this disk alone holds up the commits, if the shard can do without it."""
        shard, members, synced = self._replica.shard, self._members, self._primary.commits.synced
        links = [members.links[node] for node in members.others(shard.trusted) if node in members.links]
        is_behind = len(links) >= 2 and all(link.is_prompt and link.synced > synced for link in links)
        self._ticks_behind = (self._ticks_behind if synced == self._behind_at else 0) + 1 if is_behind else 0
        self._behind_at = synced
        return heirs(shard)[0] if self._ticks_behind * TICK_S > SLOW_DISK_S else None

    def _failing_disks(self) -> list[str]:
        """Members whose reserve has gone too. One in sync is given up only if the shard can then be written."""
        shard, members, rooms = self._replica.shard, self._members, self._members.rooms()
        spent = [node for node in shard.out_of_space if node in rooms and rooms[node].spare_bytes <= 0]
        spent = list(filter(members.is_spare, spent))  # such a spare is of no use once it is down to its reserve
        exhausted = members.others([node for node, room in rooms.items() if room.is_exhausted or node in spent])
        if all(room.spare_bytes > 0 for node, room in rooms.items() if node not in exhausted):
            return exhausted
        return [node for node in exhausted if node in shard.joining]
