"""Whether a disk is current, from its rollback counter, the copy in memory, and what peers and the bundle remember.

A counter reaches the disk before anyone else sees it. So a higher counter anywhere proves that the disk went back,
and a power cut alone can never make it look so.
"""

import enum
from collections.abc import Collection

from efface.cluster.etcd.calls import Recollection

# A peer that missed more of the disk's last counters was out of touch, and cannot vouch for it.
UNHEARD_COUNTERS_MAX = 10


class Verdict(enum.Enum):
    FIRST_START = "first start"
    CURRENT = "current"
    UNVOUCHED = "unvouched"  # it may run with a bare majority, whose log and replicas are then checked against others
    OLD = "old"
    UNDECIDED = "undecided"


def judge_alone(disk: int, memory: int | None) -> Verdict:
    """What the copy in memory settles without any peer. `disk` is 0 when the disk is empty."""
    if disk == 0 or memory is None:
        return Verdict.UNDECIDED
    if memory > disk:
        return Verdict.OLD
    # A crash between the two writes leaves the copy one behind. One further behind dates from an earlier run.
    return Verdict.CURRENT if memory >= disk - 1 else Verdict.UNDECIDED


def judge(
    disk: int,
    memory: int | None,
    answers: Collection[Recollection],
    control: int,
    is_control: bool,
    bundled: int | None = None,
    had_data: bool = False,
) -> Verdict:
    """For when `judge_alone` is undecided. `answers` come from the others among the `control` control nodes.

    `bundled` is the node's rollback counter in the recovery bundle, or None if the nodes share none or it cannot be
    read.
    """
    if any(answer.rollback_counter > disk for answer in answers) or (bundled or 0) > disk or (had_data and not disk):
        return Verdict.OLD
    everyone_answered = len(answers) >= control - is_control
    # Whatever the node did, it did with a majority of the control nodes. This many others meet every such majority.
    enough = control - control // 2

    if disk == 0:
        # A node that has run here before starts afresh only if it never got as far as the log: nobody knows it.
        is_first = everyone_answered or (memory is None and len(answers) >= enough)
        return Verdict.FIRST_START if is_first else Verdict.UNDECIDED

    vouched = any(answer.stayed_up and answer.rollback_counter >= disk - UNHEARD_COUNTERS_MAX for answer in answers)
    remembering = sum(not answer.forgot for answer in answers)
    if vouched or everyone_answered or remembering >= enough:
        return Verdict.CURRENT
    if bundled is not None and remembering + is_control > control // 2:
        return Verdict.UNVOUCHED
    return Verdict.UNDECIDED
