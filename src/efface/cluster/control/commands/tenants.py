"""Commands that create tenants, change their models and spread them over shards."""

from typing import Annotated, ClassVar

from efface.base import versions
from efface.base.spellings import SubjectMatch
from efface.cluster.control.commands.base import Base
from efface.cluster.control.model import Move


class PutTenant(Base):
    """Creates the tenant, and fixes its `dim` and `subject_match`, unless that has happened already."""

    tenant: bytes
    sealed_name: bytes
    shards: int  # 0 gives it none yet
    dim: int  # 0 leaves it open
    subject_match: SubjectMatch = "exact"  # as in logs from before spellings were folded
    language: str = ""  # counts only in the command that gives the tenant its first shards
    by_cell: bool = False  # as in logs from before a tenant's shards were kept together
    expected_chunks: int = 0  # 0 if the caller has not said


class ChangeModel(Base):
    """Ends the use of all of the tenant's vectors, if its `model_at` is still `follows`."""

    tenant: bytes
    follows: int
    model: str
    dim: int  # 0 leaves it as it is
    rebuild: bool  # artifacts with a recipe get their new vectors from a build


class BeginNextModel(Base):
    """Gives the tenant a next model, if it has none and its `model_at` is still `follows`."""

    since: ClassVar[int] = 7
    tenant: bytes
    follows: int
    model: str
    dim: int


class NextModelEmbedded(Base):
    """As `Reembedded`, for the next model's vectors."""

    since: ClassVar[int] = 7
    tenant: bytes
    shard: int
    opened_at: int
    is_behind: Annotated[bool, versions.since(8)] = False


class FinishNextModel(Base):
    """The next model of this version takes the place of the present one."""

    since: ClassVar[int] = 7
    tenant: bytes
    version: int
    embedded_at: int  # 0. Up to 0.4.0, a position after which every shard was found to have all its vectors


class CancelNextModel(Base):
    since: ClassVar[int] = 7
    tenant: bytes
    version: int


NextModelChange = BeginNextModel | FinishNextModel | CancelNextModel


class ChangeLanguage(Base):
    """Each replica then indexes the tenant's words again."""

    tenant: bytes
    language: str


class HasEmbedder(Base):
    """A worker has leased an `embed` job of the tenant, under the model of this position."""

    tenant: bytes
    model_at: int


class Reembedded(Base):
    """The shard has the vectors that have been awaited since `opened_at`. With `is_behind`, it lacks some again."""

    tenant: bytes
    shard: int
    opened_at: int
    is_behind: Annotated[bool, versions.since(8)] = False


class Spread(Base):
    """Adds shards to the tenant until it has this many, the preferred ones first. Its ranges then move to them."""

    tenant: bytes
    shards: int
    preferred: tuple[int, ...]


class BeginMove(Base):
    """Freezes a range, if the tenant's `shaped_at` is still this one."""

    tenant: bytes
    shaped_at: int
    move: Move


class FlipMove(Base):
    """The target has committed every record of the range, and is its owner from now on."""

    tenant: bytes
    move: Move
    flipped_at: int  # the tenant's, when the copy began
    seen: int = 0  # the position then. It does nothing after a later loss, which may have taken some of the copies


class EndMove(Base):
    """The source has committed the stand-ins for its copies, so the range may be written again."""

    tenant: bytes
    flipped_at: int


class HandedOver(Base):
    """Since the trusted start at this position, the shard has given each of the tenant's records to its owner."""

    tenant: bytes
    shard: int
    trusted_at: int


class BeginPassing(Base):
    """Summaries may pass from this shard to the tenant's first one from now on (shard/spread/handover.py)."""

    tenant: bytes
    home: int


class EndPassing(Base):
    """None was on its way at the position `seen`. It does not end what has begun since."""

    tenant: bytes
    home: int
    seen: int


class AvoidShards(Base):
    """These shards are loaded more than the rest, and new tenants pass them over."""

    shards: tuple[int, ...]


TenantCommand = (
    PutTenant
    | ChangeModel
    | NextModelChange
    | NextModelEmbedded
    | ChangeLanguage
    | HasEmbedder
    | Reembedded
    | Spread
    | BeginMove
    | FlipMove
    | EndMove
    | HandedOver
    | BeginPassing
    | EndPassing
    | AvoidShards
)
