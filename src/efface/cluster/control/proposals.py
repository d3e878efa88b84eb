"""What waits to be appended at one node, and the rule that a proposal lands at most once, and not after its deadline.

A proposal may be at several nodes at once, and an append whose reply was lost may have happened. So an entry names its
proposals, and one that the log names is settled. That is exact: whoever appends has every entry up to the tip, and its
compare-and-swap fails if there is another. For the same reason, nothing that was appended after a proposal's deadline
ever comes before it, and no proposal of a primary comes after the entry that ended its term.
"""

import asyncio
import itertools
import logging
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from efface.base.errors import Internal, Overloaded, Refused, Unavailable
from efface.base.tasks import now_s
from efface.cluster.control import commands as c
from efface.cluster.control.callers import withdrawn
from efface.cluster.control.calls import Term

log = logging.getLogger(__name__)

PROPOSAL_S = 5.0  # the longest that one lives
QUEUED = 20_000
ENTRY_BYTES = 768 << 10  # proposals share an entry up to this size
PROPOSAL_BYTES = (1 << 20) - 256  # all that the control store takes, less the rest of an entry and its signature
_ID_BYTES = 9


class Proposal(NamedTuple):
    id: int
    commands: list[c.Command]
    size: int
    deadline_s: float
    position: asyncio.Future[int]  # it is 0 if the proposal should go to the log appender after all
    may_move: bool = False
    term: Term | None = None
    sender: str | None = None  # the node that has forwarded it
    is_rescued: bool = False  # from a fork, where its erasures were acknowledged. No hold can stop those

    @property
    def room(self) -> int:
        """A change of version shares no entry, so that it and each start are checked against all before them."""
        return PROPOSAL_BYTES if self.commands and type(self.commands[0]) is c.SetVersion else self.size

    @property
    def request_id(self) -> str | None:
        """Of the privacy request that it opens."""
        first = self.commands[0] if self.commands else None
        return first.id if type(first) is c.OpenRequest else None


def checked_size(commands: list[c.Command]) -> int:
    if (size := len(c.encode(commands))) > PROPOSAL_BYTES:
        kinds = ", ".join(dict.fromkeys(type(command).__name__ for command in commands))
        problem = f"{size:,} bytes of {kinds} do not fit in one entry of the control log"
        log.error("%s", problem)
        raise Internal(problem)
    return size + _ID_BYTES


class Proposals:
    def __init__(
        self,
        is_over: Callable[[Term], bool],
        is_withdrawn: Callable[[str], bool],
        objection: Callable[[Proposal], Refused | Unavailable | None],
    ) -> None:
        self._is_over, self._is_withdrawn, self._objection = is_over, is_withdrawn, objection
        self._queue: deque[Proposal] = deque()
        self._landed: OrderedDict[int, tuple[int, float]] = OrderedDict()  # by id: where, and when that was learnt

    def __bool__(self) -> bool:
        return bool(self._queue)

    def add(
        self,
        id: int,
        commands: list[c.Command],
        size: int,
        deadline_s: float,
        may_move: bool,
        term: Term | None,
        sender: str | None = None,
        is_rescued: bool = False,
    ) -> asyncio.Future[int]:
        if len(self._queue) >= QUEUED:
            raise Overloaded("too many changes wait for the control log")
        position: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._queue.append(Proposal(id, commands, size, deadline_s, position, may_move, term, sender, is_rescued))
        return position

    def note(self, entry: c.Entry) -> None:
        """Of every entry. An id is forgotten once each copy of its proposal is past its deadline."""
        now = now_s()
        while self._landed and next(iter(self._landed.values()))[1] < now - 2 * PROPOSAL_S:
            self._landed.popitem(last=False)
        self._landed.update(dict.fromkeys(entry.proposals, (entry.position, now)))

    def next_batch(self) -> list[Proposal]:
        """It opens each request at most once, so that a second try is checked against a log that has the first."""
        batch, repeats, opened, size = list[Proposal](), list[Proposal](), set[str | None](), 0
        while self._queue and (not batch or size + self._queue[0].room <= ENTRY_BYTES):
            for proposal in self.still_due([self._queue.popleft()]):
                if proposal.request_id and proposal.request_id in opened:
                    repeats.append(proposal)
                else:
                    batch.append(proposal)
                    opened.add(proposal.request_id)
                    size += proposal.room
        self._queue.extendleft(reversed(repeats))
        return batch

    def hand_back(self, batch: list[Proposal]) -> None:
        """This node's own proposals, of the batch that has had its try and of those behind it, go to the appender."""
        for proposal in itertools.chain(self.still_due(batch), self._queue):
            if proposal.may_move and not proposal.position.done():
                proposal.position.set_result(0)

    def still_due(self, batch: Iterable[Proposal]) -> list[Proposal]:
        """Answers those that have landed. It must be asked in the step of the event loop that takes the tip."""
        due = []
        for proposal in batch:
            if proposal.position.done():
                continue
            if proposal.sender and self._is_withdrawn(proposal.sender):
                proposal.position.set_exception(withdrawn(proposal.sender))
            elif landed := self._landed.get(proposal.id):
                proposal.position.set_result(landed[0])
            elif (term := proposal.term) and self._is_over(term):
                proposal.position.set_exception(Refused(409, "conflict", f"shard {term.shard} has a newer primary"))
            elif objection := self._objection(proposal):
                proposal.position.set_exception(objection)
            elif now_s() < proposal.deadline_s:
                due.append(proposal)
        return due
