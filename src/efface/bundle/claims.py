"""One look for a restore's claim, as cheap as it can be made. Each way gives the generation that the bundle shows."""

from collections.abc import Callable, Mapping
from functools import cache

from efface.base.config.settings import NodeConfig
from efface.bundle.recovery_log.mirrors import generation_in
from efface.bundle.stores.objects import ArchiveError, ObjectStore, Stored
from efface.bundle.succession import follow_moves
from efface.bundle.tail import TAIL, Bundle, Tail

_LABEL_BYTES = 256  # They hold a salt, so no two writes of the tail begin alike.
_MOST_PEEKED_BYTES = 1 << 20


class ClaimReader:
    def __init__(self, config: NodeConfig, open_store: Callable[[str], ObjectStore]) -> None:
        self._open_store = cache(open_store)
        self._bundle_in = cache(lambda place: Bundle.of(config, self._open_store(place)))
        self._peeked: tuple[bytes, Tail] | None = None  # with its first bytes
        self._read: dict[str, tuple[Stored, Tail]] = {}  # by place

    def peek(self, place: str, origin: str) -> int | None:
        """At once. None if that cannot tell, as of any place but the machine's own disk."""
        try:
            bundle = self._bundle_in(place)
            if not (label := bundle.store.peek(TAIL, _LABEL_BYTES)):
                return None
            if not self._peeked or label != self._peeked[0]:
                data = bundle.store.peek(TAIL, _MOST_PEEKED_BYTES) or b""
                self._peeked = data[:_LABEL_BYTES], bundle.decode(Stored(data, ""))
        except ArchiveError:
            return None
        tail = self._peeked[1]
        return tail.generation if tail.origin == origin and not tail.moved_to else None

    async def read_mirrors(self, places: Mapping[str, str], origin: str, generation: int, timeout_s: float) -> int:
        """In the place of a bundle that does not answer. They are given by their marks."""
        mirrors = {mark: self._bundle_in(place) for mark, place in places.items()}
        return await generation_in(mirrors, origin, generation, timeout_s)

    async def read(self, place: str, origin: str, generation: int) -> int:
        """A conditional read. Raises ArchiveError if the bundle is not there."""
        bundle, tail = self._bundle_in(place), None
        before = self._read.get(place)
        if stored := await (bundle.store.reread(TAIL, before[0]) if before else bundle.store.get(TAIL)):
            tail = before[1] if before and stored == before[0] else bundle.decode(stored)
            self._read[place] = stored, tail
            if tail.moved_to:
                _, tail = await follow_moves(bundle, self._open_store, True, generation)
        if tail is None or tail.origin != origin:
            raise ArchiveError(f"the recovery bundle is missing from {place}")
        return tail.generation
