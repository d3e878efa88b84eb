"""Commands that begin erasures, name their custodians and record what those have done."""

# ruff: noqa: RUF012  # msgspec copies an empty default for each instance
from typing import Annotated, Literal

from msgspec import Struct

from efface.base.spellings import SubjectMatch
from efface.base.versions import since
from efface.cluster.control.commands.base import Base
from efface.proof.receipt import Receipt

BY_PROBE = "probe"  # in place of a token: the erasure of a canary, which has no status and no certificate

TargetKind = Literal["subject", "record", "everything", "redaction"]
TARGET_KINDS: tuple[TargetKind, ...] = ("subject", "record", "everything", "redaction")


class Erase(Base):
    tenant: bytes
    sealed_name: bytes
    digests: bytes
    kinds: bytes  # for each digest, an index into TARGET_KINDS
    reference: str | None
    by: str
    subject_match: SubjectMatch = "exact"  # that the digests were made by, for a log that lacks the tenant
    # By the place of each target that is an address or a number, the digest that its mentions are tagged with, or no
    # bytes if that is its own. None in entries of earlier releases.
    sought: dict[int, bytes] | None = None


class NewKey(Struct, array_like=True, frozen=True):
    record: bytes  # the digest of its id
    revision: int
    key: bytes  # of the item that holds its redacted version
    is_deletion: bool
    dropped: bytes = b""  # the subjects that the record loses
    shown: int = 0  # the revision that reads show right after it; 0 in entries of earlier releases


class Redact(Erase):
    """Erases the earlier versions of records, each of which goes on under a new item key (redactions.py)."""

    new_keys: list[NewKey] = []  # one for each digest


class LinkSubjects(Base):
    """These records may be about to gain subjects. It does nothing if the shard has linked others since `seen`."""

    tenant: bytes
    shard: int
    seen: int
    links: dict[bytes, bytes]  # the new subjects of each record


class UnlinkSubjects(Base):
    """The first shard has committed all that came of these records' links up to position `seen`."""

    tenant: bytes
    seen: int
    records: list[bytes]


class Progress(Base):
    """A custodian has begun this stage for the erasures through a position."""

    stage: Literal["purging", "verifying"]
    position: int


class Receipted(Base):
    receipt: Receipt
    boot: int  # of the node that verified; its disk may be another after a restart
    # Only in the entries of earlier releases, which had no `Counted`.
    removed: dict[bytes, list[int]] = {}  # by erasure, in the order of shard.calls.REMOVED
    records: list[dict[int, int]] = []  # of each erasure in `removed`, by shard, so that replicas count once


class Counted(Base):
    """What a custodian has found in a shard. It may say so any number of times, and the highest counts stand."""

    custodian: str
    shard: int
    counts: dict[bytes, list[int]]  # by erasure: the shard's distinct records, and then shard.calls.REMOVED
    exact: tuple[int, int] = (0, 0)  # the records are exact for erasures after the first position, through the second
    shared: dict[bytes, int] = {}  # by tenant: the position of the first of them that may have taken another's record
    undercounted: tuple[bytes, ...] = ()  # the erasures in `counts` for which more summaries may be rebuilt


class SetCustodian(Base):
    """Adds, changes or retires a custodian, if the last such command of that name had the id `follows`."""

    name: str
    id: bytes  # no position, which would mean nothing in a log that takes the command over from a fork
    follows: bytes
    tenants: dict[bytes, bytes]  # as in outside.py. With none it is retired
    abandons_ms: int  # when the store's rows of the tenants that it loses were given up, or 0 if they are gone
    by: str
    store: str | None = None  # the fingerprint of its store, unless that stays


class Attested(Base):
    """A custodian says that its store has no row left of these tasks, or that it has done the sweep that it owes."""

    custodian: str
    lost_at: int  # the last loss before the tasks were fetched. After a later one they are offered again
    tasks: list[tuple[int, bytes, Literal["logical", "physical"]]]  # each one's id and link, and the level
    sweep_at: int = 0
    sweep_level: Literal["logical", "physical"] = "logical"
    store: str = ""
    serial: int = 0
    stuck: dict[bytes, int] = {}  # the tenants of the tasks that it could not confirm, with the rows that are left
    unswept: list[bytes] = []  # the tenants that the sweep has left out
    copies: list[str] = []  # the labels of the places that may still hold the store's rows. From version 6
    read_for: Annotated[int, since(8)] = 0  # it has registered every row since the request at this position
    unread: Annotated[list[bytes], since(8)] = []  # the tenants that this read has left out


class LogLowered(Base):
    """The digests of erased ids in lower case, for outside stores that ignore letter case. They are no tombstones."""

    digests: bytes


class ListLives(Base):
    """A key of this life is about to be given out, in a tenant whose purgers may look only for exact keys."""

    tenant: bytes
    highest: int


ErasureCommand = (
    Erase
    | Redact
    | LinkSubjects
    | UnlinkSubjects
    | Progress
    | Receipted
    | Counted
    | SetCustodian
    | Attested
    | ListLives
    | LogLowered
)
