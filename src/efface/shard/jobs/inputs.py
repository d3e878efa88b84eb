"""Gathers what builds are made from, for built-in and outside workers alike. Each shard reads its own records.

The work for each parent is kept to a few look-ups in bulk.
"""

from collections.abc import Sequence
from itertools import chain, compress, repeat

import numpy as np
from msgspec.structs import replace

from efface.api.limits import DIMENSIONS, JOB_INPUT_BYTES
from efface.engine.heads import keys_in
from efface.shard.calls import ArtifactDraft, Described
from efface.shard.jobs import calls, recipes
from efface.shard.jobs.calls import Input
from efface.shard.jobs.opened import OpenedInputs
from efface.shard.replication.primary import Primary
from efface.shard.routing import ask_primary, by_shard
from efface.shard.spread.describing import differences
from efface.shard.spread.remote_parents import RemoteParents

STEP_KEYS = 512
STEP_BYTES = 512 << 10
REPLY_BYTES = 16 << 20  # of inputs in one reply

_NOTHING = b"\xff" * 16  # the key of no item

Found = dict[bytes, Input | None]


class Inputs:
    """Of some jobs of one tenant. An item that is dead, unknown, out of reach, unbuilt or unembedded has none."""

    def __init__(self, primary: Primary, tenant: bytes, opened: OpenedInputs) -> None:
        self._primary, self._tenant, self._opened = primary, tenant, opened
        self.remote = RemoteParents(primary, tenant)
        self.unembedded: set[bytes] = set()
        self._found: Found = {}
        self._even = self._longest = 0  # bytes of text: what each has been read with at most, and what any has

    async def read(self, drafts: Sequence[ArtifactDraft]) -> None:
        records = dict.fromkeys(chain.from_iterable(draft.records for draft in drafts))
        artifacts = {key: None for draft in drafts for key, _ in draft.artifacts}
        self._even = JOB_INPUT_BYTES // max(len(records) + len(artifacts), 1)
        self._found = await self._read(list(records), list(artifacts), self._even)
        self._longest = max([one.whole_bytes for one in self._found.values() if one], default=0)

    async def of(self, draft: ArtifactDraft) -> tuple[Found, bool]:
        """For one of the jobs, within its limits, and whether those cut anything.

        Long texts are read twice: their sizes decide how much of each is wanted.
        """
        most = JOB_INPUT_BYTES // (4 * (self._primary.state.tenants[self._tenant].dim or DIMENSIONS))
        if self._longest <= self._even and len(draft.records) + len(draft.artifacts) <= most:
            return self._found, False
        artifacts = [key for key, _ in draft.artifacts]
        found = {key: self._found.get(key) for key in chain(draft.records, artifacts)}
        sizes = {key: one.whole_bytes for key, one in found.items() if one}
        share = recipes.fair_share(sizes.values(), JOB_INPUT_BYTES)
        if long := {key: one for key, one in found.items() if one and one.whole_bytes > self._even}:
            records, artifacts = (list(filter(long.__contains__, keys)) for keys in (draft.records, artifacts))
            again = await self._read(records, artifacts, share or max(sizes.values()))
            # One that has changed meanwhile might not fit.
            found |= {
                k: new if (new := again.get(k)) and new.version == old.version else None for k, old in long.items()
            }
        bare = {key: replace(one, vector=None) for key in list(found)[most:] if (one := found[key]) and one.vector}
        return found | bare, share is not None or bool(bare)

    async def _read(self, records: list[bytes], artifacts: list[bytes], text_bytes: int) -> Found:
        found: Found = {}

        async def describer(shard: int, keys: list[bytes], versions: list[int]) -> Described:
            mirror = self._primary.mirror
            answer = await ask_primary(mirror, shard, calls.ReadInputs, self._tenant, keys, versions, text_bytes)
            found.update(zip(keys, answer.inputs, strict=False))
            self.unembedded.update(answer.unembedded)
            return answer.described

        own = await self.remote.ask(records, describer)
        await self._read_own(own, text_bytes, found)
        while artifacts:
            await self._primary.env.strides.take()
            inputs = _read_step(self._primary, self._tenant, artifacts[:STEP_KEYS], text_bytes)
            found.update(zip(artifacts, inputs, strict=False))
            artifacts = artifacts[len(inputs) :]
        return found

    async def _read_own(self, keys: list[bytes], text_bytes: int, found: Found) -> None:
        primary, view = self._primary, self._primary.view(self._tenant)
        slice_, table = primary.slice(self._tenant), view.catalog.heads
        opened, rows = self._opened.of(slice_), table.find(keys_in(b"".join(keys)))
        order = table.column("seqno", rows).argsort()  # about as they lie on the disk, so that neighbours share a read
        keys, rows = list(map(keys.__getitem__, order.tolist())), rows[order]
        if opened.inputs and text_bytes == self._even:
            as_read = np.fromiter(map(opened.seqnos.get, keys, repeat(0)), np.uint64, len(keys))
            unchanged = ((table.column("seqno", rows) == as_read) & ~table.dead_at(rows)).tolist()
            found.update(zip(some := list(compress(keys, unchanged)), map(opened.inputs.get, some), strict=True))
            count, keys = len(keys), [key for key in keys if found.get(key) is None]
            opened.hits += count - len(keys)
        while keys:
            await primary.env.strides.take()
            inputs, waiting = _read_records(primary, self._tenant, keys[:STEP_KEYS], text_bytes)
            found.update(zip(keys, inputs, strict=False))
            self.unembedded.update(waiting)
            if len(view.catalog.waiting.by_key) > 1:
                whole = {k: one for k, one in zip(keys, inputs, strict=False) if one and one.whole_bytes <= text_bytes}
                self._opened.keep(slice_, whole)
            keys = keys[len(inputs) :]


async def read_inputs(primary: Primary, call: calls.ReadInputs) -> calls.ReadAnswer:
    """Content that has not been committed might be lost, and the lineage of its new subjects with it."""
    await primary.writable()
    inputs: list[Input | None] = []
    unembedded: list[bytes] = []
    size = 0
    while len(inputs) < len(call.keys) and size < REPLY_BYTES:  # in steps, since they may hold gigabytes
        await primary.env.strides.take()
        some, waiting = _read_records(primary, call.tenant, call.keys[len(inputs) :][:STEP_KEYS], call.text_bytes)
        inputs, unembedded = inputs + some, unembedded + waiting
        size += sum([one.whole_bytes + len(one.vector or b"") for one in some if one])
    described = differences(primary, call.tenant, call.keys[: len(inputs)], call.versions[: len(inputs)])
    await primary.committed()
    return calls.ReadAnswer(described, inputs[: described.used], unembedded)


def _read_records(
    primary: Primary, tenant: bytes, keys: list[bytes], text_bytes: int
) -> tuple[list[Input | None], list[bytes]]:
    """The inputs of the first keys, and those of them that wait for a job."""
    catalog, known = primary.slice(tenant).catalog, primary.state.tenants[tenant]
    waiting = catalog.waiting.among(keys)
    passed = set(waiting)
    if known.flipped_at:  # a copy that is here only for a move may be out of date
        passed |= set(keys).difference(by_shard(known, keys).get(primary.replica.number, ()))
    inputs = _read_step(
        primary, tenant, [_NOTHING if key in passed else key for key in keys] if passed else keys, text_bytes
    )
    return inputs, list(filter(set(keys[: len(inputs)]).__contains__, waiting)) if waiting else []


def _read_step(primary: Primary, tenant: bytes, keys: list[bytes], text_bytes: int) -> list[Input | None]:
    contents = primary.view(tenant).contents(keys, STEP_BYTES)
    made = iter(recipes.as_inputs(list(filter(None, contents)), text_bytes))
    return [next(made) if content else None for content in contents]
