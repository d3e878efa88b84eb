"""What the control log knows of one node's replica of one shard, and the one table by which that changes.

    NONE -> JOINING -> TRUSTED <-> SUSPECT      a write waits for each of these members
               ^          |
               +------ LEARNER                  any member becomes one while its node is slow
               |          |
               +------- FORMER -> NONE          any member becomes one when it is dropped, until its copy is destroyed

The replica's own view, from which it decides whether it may answer or sign, is in shard/phases.py.
"""

from enum import Enum, IntFlag, StrEnum, auto
from typing import Annotated, NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from efface.base.versions import since

# A disk's rollback counter never rises by as much, and a replacement's leaps by more (etcd/rollback_counters.py).
SAME_HISTORY = 1 << 31
NO_DISK = -SAME_HISTORY  # a rollback counter that no disk matches


class Role(StrEnum):
    NONE = auto()  # it has no copy
    FORMER = auto()  # it gets no changes, and may still have a copy
    LEARNER = auto()  # it gets every change, but no write waits for it
    JOINING = auto()  # it syncs each new write before that is acknowledged, and may lack older ones
    SUSPECT = auto()  # it had every acknowledged write and may have lost some, so it neither answers nor signs
    TRUSTED = auto()  # it has every acknowledged write


IN_SYNC = frozenset({Role.TRUSTED, Role.SUSPECT})
WRITERS = IN_SYNC | {Role.JOINING}
MEMBERS = WRITERS | {Role.LEARNER}
CUSTODIANS = MEMBERS | {Role.FORMER}
_ANY = frozenset(Role)


class Doubt(IntFlag):
    """How the replica may differ from what it has been sent. A doubt outlasts the role in which it arose."""

    NONE = 0
    EMPTIED = 1  # the node came back with nothing of the shard
    OUTDATED = 2  # it came back on an old disk
    INCOMPLETE = 4  # its files lack items. No start ends this doubt, but a load that finds them whole does
    UNMERGED = 8  # it may have acknowledged writes that the members lack
    LACKING = EMPTIED | OUTDATED | INCOMPLETE


class Event(Enum):
    JOIN = auto()
    SET_ASIDE = auto()
    TRUST = auto()
    DISTRUST = auto()
    POOL = auto()  # it is among those that are merged to make the shard whole
    DROP = auto()
    RELEASE = auto()
    START_EMPTY = auto()
    START_OLD = auto()
    START_ON_LOST_DISK = auto()
    OUTDATE_LOST_DISK = auto()  # a write has counted on the disk that took its place
    FIND_DAMAGE = auto()
    FIND_WHOLE = auto()
    FILL = auto()  # its primary says that it is whole
    OWE_MERGE = auto()
    MERGE = auto()
    RELOAD = auto()  # the shard begins again from a snapshot


class Transition(NamedTuple):
    roles: frozenset[Role]  # in any other role the event changes nothing
    to: Role | None = None
    raises: Doubt = Doubt.NONE
    ends: Doubt = Doubt.NONE
    lost_counter: int | None = None
    standby_counter: int | None = None


TRANSITIONS = {
    Event.JOIN: Transition(_ANY, Role.JOINING),
    Event.SET_ASIDE: Transition(_ANY, Role.LEARNER),
    Event.TRUST: Transition(_ANY, Role.TRUSTED),
    Event.DISTRUST: Transition(frozenset({Role.TRUSTED}), Role.SUSPECT),
    Event.POOL: Transition(_ANY, Role.SUSPECT),
    Event.DROP: Transition(MEMBERS, Role.FORMER),
    Event.RELEASE: Transition(frozenset({Role.FORMER}), Role.NONE),
    Event.START_EMPTY: Transition(CUSTODIANS, raises=Doubt.EMPTIED, standby_counter=0),
    Event.START_OLD: Transition(CUSTODIANS, raises=Doubt.OUTDATED, standby_counter=0),
    Event.START_ON_LOST_DISK: Transition(_ANY, ends=Doubt.EMPTIED | Doubt.OUTDATED),
    Event.OUTDATE_LOST_DISK: Transition(
        _ANY - {Role.TRUSTED}, raises=Doubt.OUTDATED, lost_counter=NO_DISK, standby_counter=0
    ),
    Event.FIND_DAMAGE: Transition(_ANY, raises=Doubt.INCOMPLETE),
    Event.FIND_WHOLE: Transition(_ANY, ends=Doubt.INCOMPLETE),
    Event.FILL: Transition(frozenset({Role.TRUSTED}), ends=Doubt.LACKING, lost_counter=0, standby_counter=0),
    Event.OWE_MERGE: Transition(CUSTODIANS, raises=Doubt.UNMERGED),
    Event.MERGE: Transition(_ANY, ends=Doubt.UNMERGED),
    Event.RELOAD: Transition(_ANY, ends=Doubt.LACKING | Doubt.UNMERGED, lost_counter=0, standby_counter=0),
}


class Discarded(NamedTuple):
    """As in the command `Discard`."""

    after: int
    before: int
    is_certain: bool


class Holder(Struct, frozen=True, omit_defaults=True):
    role: Role = Role.NONE
    doubts: Doubt = Doubt.NONE
    # The last counter of the disk that the node has lost, until the replica is whole again.
    lost_counter: int = field(name="lost_stamp", default=0)
    # The last counter of the disk that stood in for the lost one, while the lost one is back.
    standby_counter: int = field(name="standby_stamp", default=0)
    # The changes that the replica may have and its shard has not, until it is trusted or destroyed.
    discarded: Annotated[tuple[Discarded, ...], since(8)] = ()

    def after(self, event: Event) -> "Holder":
        step = TRANSITIONS[event]
        if self.role not in step.roles:
            return self
        return Holder(
            step.to or self.role,
            self.doubts & ~step.ends | step.raises,
            self.lost_counter if step.lost_counter is None else step.lost_counter,
            self.standby_counter if step.standby_counter is None else step.standby_counter,
            () if step.to in (Role.TRUSTED, Role.NONE) else self.discarded,
        )

    def discarding(self, changes: Discarded) -> "Holder":
        if self.role in (Role.TRUSTED, Role.NONE) or changes.after >= changes.before or changes in self.discarded:
            return self
        return replace(self, discarded=(*self.discarded, changes))

    def has_discarded(self, seqno: int, is_certain: bool = False) -> bool:
        return any(each.after < seqno < each.before and each.is_certain >= is_certain for each in self.discarded)

    def after_start(self, rollback_counter: int, lost_counter: int, is_blank: bool, has_files: bool) -> "Holder":
        """The arguments are those of `Restarted`. `has_files` is false if the node has nothing of the shard."""
        lost_counter = lost_counter if self.role in CUSTODIANS else 0
        holder = self._having_lost(lost_counter) if lost_counter else self
        if has_files and holder._is_lost_disk(rollback_counter):
            return replace(holder, standby_counter=holder.standby_counter or lost_counter).after(
                Event.START_ON_LOST_DISK
            )
        return holder.after(Event.START_OLD if has_files else Event.START_EMPTY) if is_blank else holder

    @property
    def may_return(self) -> bool:
        """Whether the disk or the folder that the node has lost would still be taken back as whole."""
        return bool(self.doubts & (Doubt.EMPTIED | Doubt.OUTDATED)) and self.lost_counter != NO_DISK

    def _having_lost(self, rollback_counter: int) -> "Holder":
        """The rollback counter of a disk that is put back leaps too.

        The disk is known by its new one once that has been heard.
        """
        if self.standby_counter and rollback_counter >= self.standby_counter + SAME_HISTORY:
            return replace(self, lost_counter=rollback_counter, standby_counter=0)
        return replace(self, lost_counter=self.lost_counter or rollback_counter)

    def _is_lost_disk(self, rollback_counter: int) -> bool:
        """Where only the folder of replicas went, the folder's manifest judges the files."""
        if self.lost_counter:
            return self.lost_counter <= rollback_counter < self.lost_counter + SAME_HISTORY
        return Doubt.EMPTIED in self.doubts


NO_HOLDER = Holder()
