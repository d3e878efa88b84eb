"""Calls about jobs, and the token that binds a result to its lease."""

import msgspec
from msgspec import Struct

from efface.api.schemas import JobStatus
from efface.base.items import Chunk
from efface.base.net.rpc import Call
from efface.base.sealing import Sealer
from efface.shard.calls import Described, ToPrimary


class Ticket(Struct, array_like=True, frozen=True):
    """What a job's token says. The lease that it names lives in the memory of that term's primary."""

    shard: int
    term: int
    lease: int
    tenant: bytes
    embeds: bool
    outputs: int

    def seal(self, sealer: Sealer) -> str:
        return sealer.seal("job", msgspec.msgpack.encode(self)).hex()

    @classmethod
    def open(cls, sealer: Sealer, token: str) -> "Ticket":
        return msgspec.msgpack.decode(sealer.open("job", bytes.fromhex(token)), type=cls)


class Leased(Struct, array_like=True):
    ticket: Ticket
    recipe: str
    inputs: list[Chunk]
    truncated: bool


class LeaseJobs(Call[list[Leased]]):
    """From any shard that the store process leads."""

    position: int
    tenant: bytes | None
    recipes: list[str]
    count: int
    lease_s: float


class CompleteJobs(ToPrimary[list[JobStatus]]):
    results: list[tuple[Ticket, list[Chunk]]]


class Condense(ToPrimary[int]):
    pass


class Form(Struct, array_like=True, frozen=True):
    """What a job needs of its parents."""

    text_bytes: int | None  # None: only the words that the built-in summary takes
    vectors: bool = True


class Input(Struct, array_like=True, frozen=True, gc=False):
    version: int
    text: str
    vector: bytes | None
    whole_bytes: int  # of the text before it was cut; 0 in the built-in summary's form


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
