"""The phase that a replica is in on its own node, and what it may do there.

    LOADING -> CATCHING_UP -> COMPARING -> SETTLING -> SERVING
       ^                                                  |
       +------------------- FAILED <----------------------+  (from any phase)

A replica skips the phases that do not apply to it. The phase is derived and never stored, so it changes in the same
step of the event loop as the log entry or the failure that causes the change.
"""

from enum import Enum, auto

from efface.cluster.control.holders import Role


class Files(Enum):
    LOADING = auto()  # or being destroyed
    OPEN = auto()
    FAILED = auto()  # some slice must be loaded again


class Phase(Enum):
    LOADING = auto()
    FAILED = auto()
    CATCHING_UP = auto()  # the log does not trust it, or its records may lack subjects (restore_subjects.py)
    TRAILING = auto()  # it is a learner, and gets the changes after they are acknowledged
    COMPARING = auto()  # the log trusts it, but only its peers can tell whether its disk is an old copy
    SETTLING = auto()  # it has every acknowledged write, and perhaps others that a trusted replica lacks
    SERVING = auto()

    @property
    def may_read(self) -> bool:
        return self is Phase.SERVING

    @property
    def may_write(self) -> bool:
        """As the primary. A backup takes its primary's changes whenever its files are open."""
        return self is Phase.SERVING

    @property
    def may_witness(self) -> bool:
        """Whether it can say that an erasure found nothing (erasure/census.py)."""
        return self in (Phase.SETTLING, Phase.SERVING)

    @property
    def may_sign(self) -> bool:
        """A purge begins with a flush, which ends only once the primary knows this replica to hold all that it does."""
        return self in (Phase.TRAILING, Phase.COMPARING, Phase.SETTLING, Phase.SERVING)


def phase_of(files: Files, role: Role, *, has_subjects: bool, is_compared: bool, is_caught_up: bool) -> Phase:
    if files is not Files.OPEN:
        return Phase.FAILED if files is Files.FAILED else Phase.LOADING
    if role is Role.LEARNER and has_subjects:
        return Phase.TRAILING
    if role is not Role.TRUSTED or not has_subjects:
        return Phase.CATCHING_UP
    if not is_compared:
        return Phase.COMPARING
    return Phase.SERVING if is_caught_up else Phase.SETTLING
