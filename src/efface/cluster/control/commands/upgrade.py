"""Commands of the one pass over the data of earlier releases."""

from efface.cluster.control.commands.base import Base


class Upgraded(Base):
    """Begins the pass, with what the old part of the log shows. Only the first counts."""

    at_ms: int
    lacks_subjects: bool  # the release that founded the cluster did not log whom records gained
    swapped: dict[str, int]  # by node: the incarnation that went on with its key on another disk
    unvouched_starts: list[tuple[int, int, int]]  # perhaps on the operator's word, each as a `TrustedStart`
    strays_through: int  # a shard that was last reloaded by this position may have records that had moved
    was_always_sealed: bool  # every cluster that this one was restored from encrypted its snapshots


class ShardUpgraded(Base):
    """The log has every subject that the shard's records have gained."""

    shard: int


class SnapshotsUpgraded(Base):
    """The shard's snapshots have been purged of every erasure again, since the pass ended."""

    shard: int


class AbandonSwappedDisks(Base):
    """Erasures stop waiting for those disks' keys, and list the disks as abandoned for as long as the keys live."""


class UpgradeEnded(Base):
    pass


UpgradeCommand = Upgraded | ShardUpgraded | SnapshotsUpgraded | AbandonSwappedDisks | UpgradeEnded
