"""The one way from a purge task to a receipt, for every holder of copies: note a baseline, purge, verify, sign.

`purge_and_verify` runs in the process that can reach the copies, and `sign` in the coordinator. Nothing that the purge
says or does is handed to the verifier, so a purge that skips any step gets no receipt.
"""

import logging
from collections.abc import Sequence
from typing import Protocol, TypeVar

from efface.base.environment import Environment
from efface.base.errors import Unavailable
from efface.base.parts import in_parts
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.cluster.control.snapshots import CUSTODIAN
from efface.proof.custody import Clean, Leftovers, PurgeTask
from efface.proof.receipt import Receipt, Signer

log = logging.getLogger(__name__)

COUNTS_BYTES = 256 << 10  # in one command

Baseline = TypeVar("Baseline")
Counts = dict[bytes, list[int]]  # as in `Counted`


class Custodian(Protocol[Baseline]):
    """A replica, a former replica, a result cache or the snapshots. A step may raise Unavailable, and is repeated."""

    async def verify_from(self, purge_task: PurgeTask) -> Baseline:
        """The verifier's own note of what is held before the purge, so that later writes are not taken for remains."""

    async def purge(self, purge_task: PurgeTask) -> None:
        """What it logs for the certificate to count proves nothing."""

    async def verify(self, purge_task: PurgeTask, baseline: Baseline) -> Clean | Leftovers:
        """Looks for all that the purge task covers in what is stored, and ends with `verdict`."""


async def purge_and_verify(env: Environment, custodian: Custodian[Baseline], purge_task: PurgeTask) -> Clean:
    """Raises Unavailable if anything is left."""
    baseline = await custodian.verify_from(purge_task)
    await custodian.purge(purge_task)
    result = await custodian.verify(purge_task, baseline)
    if isinstance(result, Leftovers):
        report(env, purge_task.shard, result)
        raise Unavailable(
            f"verification of shard {purge_task.shard} found leftovers: {', '.join(sorted(result.found))}"
        )
    return result


def report(env: Environment, shard: int, leftovers: Leftovers) -> None:
    for kind, count in leftovers.found.items():
        env.metrics[f'efface_leftovers_found_total{{kind="{kind}"}}'] += count
    log.error("verification of shard %d failed, and it will be repaired", shard, extra={"found": leftovers.found})


def sign(
    follower: StateFollower, signer: Signer, custodian: str, clean: Sequence[Clean], through: int | None = None
) -> Receipt:
    """For this node, or for the snapshots. What is clean through a position is so `through` any before it."""
    kind, incarnation = (
        ("snapshots", 0) if custodian == CUSTODIAN else ("node", follower.state.nodes[custodian].incarnation)
    )
    return signer.receipt(custodian, kind, incarnation, clean, follower.env.wall_ms(), through)


async def log_counts(
    follower: StateFollower,
    custodian: str,
    shard: int,
    counts: Counts,
    exact: tuple[int, int] = (0, 0),
    shared: dict[bytes, int] | None = None,
    also: Sequence[c.Command] = (),
    undercounted: frozenset[bytes] = frozenset(),
) -> None:
    """Any number of them. The commands `also` share the last one's entry."""

    def low(part: list[tuple[bytes, list[int]]]) -> tuple[bytes, ...]:
        return tuple(erasure for erasure, _ in part if erasure in undercounted)

    *ahead, last = list(in_parts(sorted(counts.items()), COUNTS_BYTES)) or [[]]
    *shared_ahead, last_shared = list(in_parts(sorted((shared or {}).items()), COUNTS_BYTES)) or [[]]
    await follower.propose_each(c.Counted(custodian, shard, {}, shared=dict(some)) for some in shared_ahead)
    for part in ahead:
        await follower.propose(c.Counted(custodian, shard, dict(part), undercounted=low(part)))
    await follower.propose(c.Counted(custodian, shard, dict(last), exact, dict(last_shared), low(last)), *also)
