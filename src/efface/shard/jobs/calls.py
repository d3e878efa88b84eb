"""Calls about jobs, and the token that binds a result to its lease."""

from collections.abc import Iterable
from typing import Annotated, ClassVar

import msgspec
from msgspec import Struct

from efface.api.schemas import JobStatus, LeaseStatus, RecipeBacklog
from efface.base.items import Chunk
from efface.base.net.rpc import Call
from efface.base.sealing import Sealer
from efface.base.versions import since
from efface.engine.opened import Input as Input
from efface.shard.calls import Described, ToPrimary


class Ticket(Struct, array_like=True, frozen=True):
    """What a job's token says. The lease that it names lives in the memory of that term's primary."""

    shard: int
    term: int
    lease: int
    tenant: bytes
    embeds: bool
    outputs: int
    key: bytes = b""  # of the item that waits; empty for a probe
    model_at: int = 0  # the tenant's, when the job was leased
    next_version: Annotated[int, since(7)] = 0  # the tenant's, if the job is for its next model

    def seal(self, sealer: Sealer) -> str:
        return sealer.seal("job", msgspec.msgpack.encode(self)).hex()

    @classmethod
    def open(cls, sealer: Sealer, token: str) -> "Ticket":
        return msgspec.msgpack.decode(sealer.open("job", bytes.fromhex(token)), type=cls)


class Leased(Struct, array_like=True):
    ticket: Ticket
    sealed_name: bytes  # of the tenant, which the asking node may not know yet
    recipe: str
    inputs: list[Input]
    truncated: bool
    alone: bool = False  # its worker must get no other job with it


class LeaseJobs(Call[list[Leased]]):
    """From any shard that the store process leads."""

    position: int
    tenant: bytes | None
    recipes: list[str]
    count: int
    lease_s: float
    holder: str  # the id of the worker's token
    worker: str  # the name that it gives itself
    is_first: bool  # the worker has been given no job yet
    model: str  # the embedding model that it says it has
    confirms: bool  # as in the API's `Lease`


class CompleteJobs(ToPrimary[list[JobStatus]]):
    """Either all its tickets have a `next_version`, or none has."""

    results: list[tuple[Ticket, list[Chunk]]]


class ExtendLeases(ToPrimary[list[LeaseStatus]]):
    tickets: list[Ticket]
    lease_s: float | None  # None: the jobs have failed


class FindSummarised(ToPrimary[list[bytes]]):
    """The reply is those of the records that are in one of this shard's nightly summaries."""

    records: list[bytes]
    only_built: bool = False  # a build under way may have left a record out while that was deleted


class Condense(ToPrimary[tuple[bool, int]]):
    """The reply says whether this shard is done, and gives the tenant's `flipped_at` as the shard then knows it."""

    request: str
    budget_s: float


class CountQueued(ToPrimary[int]):
    """How many summaries and rebuilds all tries of a request have queued on this shard."""

    request: str


class QueueRefresh(ToPrimary[None]):
    """To a shard that may cite these records: they have changed."""

    records: list[bytes]
    retried: list[bytes]  # those of them with an embedding that was set aside, which no version shows
    request: str  # of a client, which the queued artifacts count for


class SetAside(Struct, array_like=True):
    tenant: bytes
    key: bytes
    id: str
    recipe: str
    chunks: tuple[int, ...] | None  # None for an artifact


class Backlog(Struct, array_like=True):
    waiting: int
    set_aside_count: int
    set_aside: list[SetAside]


class ListBacklog(ToPrimary[Backlog]):
    """Of every tenant if it names none. Lists what comes after a tenant and key, laid end to end."""

    after: bytes
    limit: int


class CountJobs(ToPrimary[list[RecipeBacklog]]):
    """Of every tenant if it names none."""


def by_recipe(parts: Iterable[RecipeBacklog]) -> list[RecipeBacklog]:
    totals: dict[str, RecipeBacklog] = {}
    for part in parts:
        total = totals.setdefault(part.recipe, RecipeBacklog(part.recipe, 0, 0.0, 0))
        total.waiting += part.waiting
        total.unserved += part.unserved
        total.oldest_s = max(total.oldest_s, part.oldest_s)
    return [totals[recipe] for recipe in sorted(totals)]


class RetryJobs(ToPrimary[int]):
    """Of every tenant if it names none. The reply counts what this shard has queued for all tries of the request."""

    keys: list[bytes] | None
    request: str


class FollowNewModel(ToPrimary[tuple[int, int]]):
    """After `ChangeModel`. The reply is the number of the shard's records, and of its artifacts."""


class CountNextVectors(ToPrimary[tuple[int, int]]):
    """The reply is how many of the shard's items have the next model's vectors, and how many are to have them."""

    since: ClassVar[int] = 7


class Form(Struct, array_like=True, frozen=True):
    """What a job needs of its parents."""

    text_bytes: int | None  # None: of a long text, only the words that the built-in summary takes
    vectors: bool = True
    unembedded: bool = False  # also the records that wait for their embedding


class ReadAnswer(Struct, array_like=True):
    described: Described
    inputs: list[Input | None]  # one for each key that is described
    unembedded: list[bytes]


class ReadInputs(ToPrimary[ReadAnswer]):
    """A Describe that also brings the records as inputs."""

    keys: list[bytes]
    versions: list[int]
    form: Form


class StillUnembedded(ToPrimary[list[bytes]]):
    keys: list[bytes]
