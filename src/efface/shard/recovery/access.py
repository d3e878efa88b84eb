"""How a primary reaches the segments: by its own node's way to the bundle, or through another member if that fails."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable
from functools import cache
from typing import Any, Generic, TypeVar

from efface.base.errors import Unavailable
from efface.base.net.rpc import Address, Call, Reply
from efface.base.tasks import TaskGroup, now_s
from efface.bundle import recovery_records
from efface.bundle.recovery_log.reading import drop_copies
from efface.bundle.stores.objects import ArchiveError, Conflict, Full, ObjectStore, Stored, takes_any_writer
from efface.bundle.tail import Bundle
from efface.cluster.control.follower import StateFollower
from efface.cluster.recording.client import RecoveryLog

T = TypeVar("T")

NEXT_S, LATEST_NEXT_S = 1.0, 10.0  # then another node is asked too
CALL_S = 30.0
DETOUR_S = 60.0  # for which a node that has stood in is asked first
FULL_S = 30.0  # in which a failed snapshot frees what it has taken


class UseRecoverySegments(Call[Reply], Generic[Reply]):
    wire_name = "UseSheets"

    position: int


class ListRecoverySegments(UseRecoverySegments[list[str]]):
    wire_name = "ListSheets"

    shard: int


class ReadRecoverySegment(UseRecoverySegments[Stored | None]):
    wire_name = "ReadSheet"

    name: str


class WriteRecoverySegment(UseRecoverySegments[str | None]):
    wire_name = "WriteSheet"

    name: str
    data: bytes
    replaces: str | None


class DeleteRecoverySegments(UseRecoverySegments[None]):
    wire_name = "DeleteSheets"

    names: list[str]


class RequireNoHistory(UseRecoverySegments[None]):
    shard: int


class GetWriteBackupKey(Call[bytes]):
    """To a voter's coordinator, which makes the snapshots' key if there is none. The reply is the public half."""

    wire_name = "GetCarbonKey"

    position: int
    name: str  # of the snapshots' secret


class GetWriteBackupSecrets(Call[list[bytes]]):
    """To a voter's coordinator, from the primary of a shard that is being reloaded. The present one comes first."""

    wire_name = "GetCarbonSecrets"

    position: int
    name: str  # of the snapshots' secret
    shard: int
    with_former: bool  # those of the clusters that this one was restored from


class _InTurn:
    """Asks a further node only when a call has taken twice as long as the last answer did.

    Whatever is slow through every node is overloaded, and copies of each call would keep it so.
    """

    def __init__(self, problem: str) -> None:
        self._problem, self._next_s = problem, NEXT_S

    async def first_answer(self, nodes: Iterable[str], ask: Callable[[str], Awaitable[T]]) -> tuple[str, T]:
        """With the node that gave it. If all fail, the error has the first one's reason."""
        order, answers, failures = list(dict.fromkeys(nodes)), dict[str, T](), dict[str, Unavailable]()

        async def note(node: str) -> None:
            began_s = now_s()
            try:
                answers[node] = await ask(node)
            except Unavailable as failure:
                failures[node] = failure
            else:
                self._next_s = min(max(NEXT_S, 2 * (now_s() - began_s)), LATEST_NEXT_S)

        async with TaskGroup() as group:
            unasked, running = order[::-1], set[asyncio.Task[None]]()
            while not answers and (unasked or running):
                running |= {group.start(note(unasked.pop()))} if unasked else set()
                _, running = await asyncio.wait(running, timeout=self._next_s, return_when=asyncio.FIRST_COMPLETED)
            for task in running:
                task.cancel()
        if not answers:
            raise Unavailable(f"{self._problem}: {failures[order[0]]}")
        return answers.popitem()


class Access:
    """Of one store process. In each method, `shard` is the one whose members may stand in."""

    def __init__(self, follower: StateFollower, open_store: Callable[[str], ObjectStore]) -> None:
        self._follower, self._env, self._state = follower, follower.env, follower.state
        self._open_store = cache(open_store)
        self.recovery_log = RecoveryLog(follower, open_store)
        self._members = _InTurn("the recovery bundle cannot be used")
        self._voters = _InTurn("the copies of writes need the snapshots' key")
        self._stand_in = "", 0.0  # and until when
        self._refused_s = -math.inf, -math.inf  # the first and the last of a run of writes that found no room
        self._found_closed = False  # the gate, at the last look
        self._public_keys: dict[str, bytes] = {}  # by the name of the secret, where the log has none
        for kind in UseRecoverySegments.__subclasses__():
            self._env.net.handle(kind, self._serve)

    @property
    def bundle(self) -> Bundle:
        return Bundle.of(self._env.config, self._open_store(self._env.settings.bundle_path))

    async def public_key(self) -> bytes:
        """It seals write backups."""
        snapshots = self._state.snapshots
        if not (public := snapshots.write_backup_key or self._public_keys.get(name := snapshots.secret)):
            self._public_keys = {
                name: (public := await self._ask_voters(GetWriteBackupKey(self._state.position, name)))
            }
        return public

    async def secrets(self, shard: int, with_former: bool) -> list[bytes]:
        """They open them."""
        state = self._state
        return await self._ask_voters(GetWriteBackupSecrets(state.position, state.snapshots.secret, shard, with_former))

    async def _ask_voters(self, call: Call[T]) -> T:
        """No other node is given the shares of the snapshots' key."""
        env = self._env

        def ask(node: str) -> Awaitable[T]:
            return env.net.call(Address(node, "coordinator"), call, CALL_S)

        voters = sorted(self._state.usable_voters, key=lambda node: node != env.node)
        return (await self._voters.first_answer(voters, ask))[1]

    async def names(self, shard: int) -> list[str]:
        return await self._ask(shard, ListRecoverySegments(self._state.position, shard))

    async def read(self, shard: int, name: str) -> Stored | None:
        return await self._ask(shard, ReadRecoverySegment(self._state.position, name))

    async def write(self, shard: int, name: str, data: bytes, replaces: str | None = None) -> str | None:
        """The new tag. None if the object has not the one that it replaces, as when a stand-in has written it first."""
        return await self._ask(shard, WriteRecoverySegment(self._state.position, name, data, replaces))

    async def delete(self, shard: int, names: list[str]) -> None:
        if names:
            await self._ask(shard, DeleteRecoverySegments(self._state.position, names))

    async def require_no_history(self, shard: int) -> None:
        """An old version of a manifest has the keys of the segments and backups that a purge has dropped."""
        if takes_any_writer(self.bundle.store):
            await self._ask(shard, RequireNoHistory(self._state.position, shard))

    async def _ask(self, shard: int, call: UseRecoverySegments[T]) -> T:
        env = self._env
        first = self._stand_in[0] if now_s() < self._stand_in[1] else env.node

        def ask(node: str) -> Awaitable[T]:
            return self._serve(call) if node == env.node else env.net.call(env.store_of(node, shard), call, CALL_S)

        nodes = first, env.node, *self._state.shards[shard].members
        node, answer = await self._members.first_answer(nodes, ask)
        if node != first:
            self._stand_in = node, now_s() + DETOUR_S
        return answer

    async def _serve(self, call: UseRecoverySegments[Any]) -> Any:
        await self._follower.reach(call.position)
        bundle = self.bundle
        try:
            async with asyncio.timeout(CALL_S):
                while True:
                    answer = await self._do(bundle, call)
                    if await self._counts(bundle, call):
                        return answer
        except TimeoutError:
            raise ArchiveError(f"{bundle.store.place} does not answer") from None

    async def _do(self, bundle: Bundle, call: UseRecoverySegments[Any]) -> object:
        store = bundle.store
        # A folder may be an empty mount point now, and be mounted by the next look.
        if self._found_closed or not takes_any_writer(store):
            await self._was_open(bundle)
        match call:
            case ListRecoverySegments():
                return await recovery_records.names_in(store, call.shard)
            case ReadRecoverySegment():
                return await store.get(call.name)
            case WriteRecoverySegment():
                return await self._write(bundle, call)
            case DeleteRecoverySegments():
                await store.delete(call.names)
            case RequireNoHistory():
                await store.require_no_history(f"{recovery_records.FOLDER}/{call.shard}/")
        return None

    async def _write(self, bundle: Bundle, call: WriteRecoverySegment) -> str | None:
        """No segment of the recovery log can go without a checkpoint, so its second copies make room for one."""
        try:
            with contextlib.suppress(Conflict):
                return await bundle.store.swap(call.name, call.data, call.replaces)
        except Full:
            first_s, last_s = self._refused_s
            self._refused_s = first_s if now_s() < last_s + FULL_S else now_s(), now_s()
            if now_s() >= self._refused_s[0] + FULL_S and await self._was_open(bundle):
                self._refused_s = now_s(), now_s()
                await drop_copies(bundle.store)
            raise
        return None

    async def _counts(self, bundle: Bundle, call: UseRecoverySegments[Any]) -> bool:
        """A move deletes the segments that land until it has switched. No purge would find one that landed later."""
        try:
            return await self._was_open(bundle)
        except Unavailable:
            if isinstance(call, WriteRecoverySegment):
                if self._found_closed:
                    await self._follower.propose()
                if not self._is_switching and self.bundle.store.place != bundle.store.place:
                    await bundle.store.delete([call.name])
            raise

    @property
    def _is_switching(self) -> bool:
        return any(move.stage == "switching" for move in self._state.snapshots.moves.values())

    async def _was_open(self, bundle: Bundle) -> bool:
        """If the gate is missing or was left closed, it is opened, provided that this is the bundle in force.

        The gates of the clusters that this one has replaced are closed first, so they acknowledge no recovery record
        unseen.
        """
        state, store, name = self._state, bundle.store, recovery_records.gate_of(self._state.bundle.generation)
        gate = await store.get(name)
        self._found_closed = gate is not None and gate.data != recovery_records.OPEN
        if gate and not self._found_closed:
            return True
        closed_at = gate.data.removeprefix(recovery_records.OPEN) if gate else b""
        await self._follower.reach(int(closed_at) if closed_at.isdigit() else 0)
        if gate and self._is_switching:
            raise ArchiveError("it is being moved")
        tail = await bundle.require()
        if tail.moved_to or (tail.origin, tail.generation) != (state.bundle.origin, state.bundle.generation):
            raise ArchiveError(f"the one in {store.place} is not in force")
        with contextlib.suppress(Conflict):
            for earlier in range(tail.generation):
                await recovery_records.close(store, earlier, 0)
            await store.swap(name, recovery_records.OPEN, gate.tag if gate else None)
        return False
