"""Commands that take, move, delete and load snapshots."""

# ruff: noqa: RUF012  # msgspec copies an empty default for each instance
from typing import Literal

from msgspec import Struct

from efface.cluster.control.commands.base import Base
from efface.proof.receipt import Receipt

MoveStage = Literal["copying", "frozen", "switching", "clearing", "ended"]


class Loss(Struct, array_like=True, frozen=True):
    """An object of the archive is damaged or missing, and the snapshots numbered `first` to `last` lack its items."""

    name: str
    tenant: bytes  # empty if it may have held any
    items: int  # 0 if that is unknown
    first: int
    last: int


class TakeSnapshot(Base):
    id: str
    at_ms: int
    by: str | None  # None: the schedule
    is_interim: bool = False  # it is for the sake of write backups, and neither puts off nor pushes out a scheduled one


class EndSnapshot(Base):
    id: str
    failure: str  # empty if it is ready


class DeleteSnapshot(Base):
    id: str
    by: str | None


class OpenArchive(Base):
    """The snapshots become a custodian of every shard."""

    marker: str
    found: list[str] = []  # the markers of abandoned archives that are back in these places, and have been emptied
    secret: str = ""  # the name of the key of its head. It does nothing if that has been replaced


class RekeyArchive(Base):
    """Too few shares are left of this key, so the next archive gets another. It does nothing while there is one."""

    secret: str


class WriteBackupKey(Base, tag="CarbonKey"):
    """The public key that write backups are sealed to, so that no write needs the snapshots' key itself."""

    secret: str  # the name of that key
    public: bytes  # empty if it was lost before any was logged


class WriteBackupsBegun(Base, tag="CarbonsBegun"):
    """The shard's write backups have every write that a snapshot with this number, or a higher one, may lack."""

    shard: int
    marker: str  # of the archive. It does nothing if that has been replaced
    builds_on: int  # 0 if they need no snapshot


class WriteBackupsBuildOn(Base, tag="CarbonsBuildOn"):
    """A primary is about to drop the backups of writes that the snapshot with this number has."""

    number: int


class CloseArchive(Base):
    """The archive is empty, and stops being a custodian unless more snapshots than these have been begun."""

    receipt: Receipt
    taken: int


class AbandonArchive(Base):
    """The operator has deleted every snapshot of an archive that no node finds. Nobody has inspected it."""

    marker: str
    taken: int
    at_ms: int


class ArchiveCommitted(Base):
    """The bundle's head has had this version, so a head with a lower one is an old copy."""

    archive: str
    version: tuple[int, int]


class ArchiveOutdated(Base):
    """The head is lost or an old copy. No snapshot up to this number is whole, or purged for certain."""

    through: int
    shards: int = 0  # how many are to be purged again. Earlier releases waited for none


class ArchivePurgedAgain(Base):
    """The shard's part was verified to be free of every erasure that the archive has signed for."""

    shard: int
    relapses: int  # as in `Snapshots`, when the purge began


class SnapshotsDamaged(Base):
    losses: list[Loss]


class MoveArchive(Base):
    """Begins to move the snapshots, the bundle or both."""

    id: str
    places: dict[str, str]  # by the setting's name
    abandon: bool  # the operator's word that the places which are left are destroyed
    at_ms: int
    by: str
    goes_on: bool = False  # to its places, if it abandons another move's clearing. In earlier releases it ended there


class AdvanceArchiveMove(Base):
    """The move has finished this stage, or failed in it."""

    id: str
    stage: MoveStage
    failure: str = ""
    switches: bool = False  # a move that abandons goes through `switching`. In earlier releases it ended at once
    is_needless: bool = False  # the places that it would abandon are its own targets, and sound: it ends with no change
    spares: bool = False  # the places that it would abandon for others are sound: it goes on as a plain move
    salvages: bool = False  # they can only be read: `switching` is to copy the snapshots from them
    marker: str = ""  # of the copy that `switching` has made. The snapshots stay
    # The bundle that it abandons keeps write backups, or old versions of its recovery records.
    leaves_versions: bool = False


class ArchiveTrouble(Base):
    reason: str  # empty when it is over


class StartRebuild(Base):
    id: str
    snapshot: str
    by: str


class RebuiltShard(Base):
    id: str
    shard: int


class EndRebuild(Base):
    id: str
    failure: str
    by: str | None = None  # who cancelled it


class RestoreLoaded(Base):
    pass


SnapshotCommand = (
    TakeSnapshot
    | EndSnapshot
    | DeleteSnapshot
    | OpenArchive
    | RekeyArchive
    | WriteBackupKey
    | WriteBackupsBegun
    | WriteBackupsBuildOn
    | CloseArchive
    | AbandonArchive
    | ArchiveCommitted
    | ArchiveOutdated
    | ArchivePurgedAgain
    | SnapshotsDamaged
    | MoveArchive
    | AdvanceArchiveMove
    | ArchiveTrouble
    | StartRebuild
    | RebuiltShard
    | EndRebuild
    | RestoreLoaded
)
