"""The gate for the rows of outside stores. It allows only living records' keys, and refuses what it cannot decide."""

import asyncio
from contextlib import suppress
from functools import partial
from itertools import chain

import numpy as np

from efface.api import outside as o
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused, Unavailable
from efface.base.read_index import ReadIndex
from efface.base.row_keys import KEY_BYTES, is_key, life_in, pack_keys
from efface.base.tasks import attempt_all_for_client, paced
from efface.cluster.control.model import Tenant
from efface.engine.births import ROW_KEY
from efface.server.previewing import Previewing
from efface.server.record_drafts import NAMES_A_STEP
from efface.shard.key_checks import Fates, FindErased, KeyBatches
from efface.shard.routing import across_moves, ask_primary, by_shard, owners_of

ERASED_S = 1.0  # the longest that a reply waits to learn which of its refusals are for good
KNOWN_ERASED = 1 << 16


class KeyGate:
    def __init__(self, front: Previewing) -> None:
        self._front, self._follower, self._state = front, front.follower, front.state
        self._batches = KeyBatches(front.readers)
        self._known_erased: set[bytes] = set()  # item keys, each after its tenant

    async def gate(self, tenant: str, request: o.RowKeys, at: ReadIndex) -> o.Verdicts:
        key, count = self._front.tenant_key(tenant), len(request.keys)
        known = self._state.tenants.get(key)
        if known and known.gone:
            await self._follower.bundled(known.erased_at)
            return o.Verdicts([False] * count, list(range(count)))
        if not (known and known.shards and count and self._state.outside.covers(key)):
            return o.Verdicts([False] * count, [])
        keys = pack_keys(request.keys)
        subjects = await self._digests(key, request.subjects) if request.subjects else []
        asking = partial(self._allowed, key, known, keys, subjects, at)
        allowed, is_partial = await across_moves(self._follower, known, asking)
        verdicts = o.Verdicts(np.frombuffer(allowed, bool).tolist(), [], is_partial)
        if (request.with_erased or request.with_known) and 0 in allowed:
            places = [place for place, is_allowed in enumerate(allowed) if not is_allowed]
            refused = [keys[place * KEY_BYTES : place * KEY_BYTES + DIGEST_BYTES] for place in places]
            fates, is_partial = await self._fates(key, known, refused, request.with_known)
            for place, each in zip(places, refused, strict=True):
                if each in fates.erased:
                    verdicts.erased.append(place)
                elif each in fates.lives:
                    verdicts.known.append(place)
                    if life_in(keys[place * KEY_BYTES : (place + 1) * KEY_BYTES]) < fates.lives[each]:
                        verdicts.ended.append(place)
            verdicts.partial |= is_partial
        if request.with_known and key in self._state.holds.active:
            verdicts.held = await self._held(key, request.keys, keys, verdicts)
        return verdicts

    async def _held(self, key: bytes, texts: list[str], keys: bytes, verdicts: o.Verdicts) -> list[int]:
        """A row with no allowed key may name anybody. Only its own purger can tell, if the asker has a peer."""
        erased, has_peer = set(verdicts.erased), len(self._state.outside.of(key)) > 1
        unerased = (at for at, text in enumerate(texts) if is_key(text) and at not in erased)
        items = {at: keys[at * KEY_BYTES : at * KEY_BYTES + DIGEST_BYTES] for at in unerased}
        redacted = self._front.tombstones.redactions.records(items.values(), self._state.position)
        ids = {at: redacted.get(item, item) for at, item in items.items()}
        held = await self._front.would_defer(key, list(ids.values()))
        return [
            at for at, is_allowed in enumerate(verdicts.allow) if ids.get(at) in held or (has_peer and not is_allowed)
        ]

    async def _digests(self, key: bytes, subjects: list[list[str]]) -> list[bytes]:
        """For each key. They are compared with no tombstone, so a reader cannot learn from them who is erased."""

        def digest(subject: str) -> bytes:
            try:
                return self._front.names.digest(key, "subject", subject)
            except Refused:  # no record can have such an id
                return bytes(DIGEST_BYTES)

        digests = dict[str, bytes]()
        async for some in paced(dict.fromkeys(chain.from_iterable(subjects)), NAMES_A_STEP):
            digests.update(zip(some, map(digest, some), strict=True))
        return [b"".join(map(digests.__getitem__, own)) for own in subjects]

    async def _allowed(
        self, key: bytes, known: Tenant, keys: bytes, subjects: list[bytes], at: ReadIndex
    ) -> tuple[bytes, bool]:
        """A byte for each key, and whether a shard has not answered."""
        if len(known.shards) == 1:
            return await self._batches.ask(at, known.shards[0], key, keys, subjects), False
        rows = np.frombuffer(keys, ROW_KEY)
        owners = owners_of(known, rows["key"].tobytes())
        places = {shard: own for shard in known.shards if len(own := np.flatnonzero(owners == shard))}
        asked = [
            self._batches.ask(at, shard, key, rows[own].tobytes(), subjects and [subjects[place] for place in own])
            for shard, own in places.items()
        ]
        if not any(answers := await attempt_all_for_client(asked)):
            raise Unavailable("no replica of this tenant may answer now")
        allowed = np.zeros(len(rows), bool)
        for own, answer in zip(places.values(), answers, strict=True):
            allowed[own] = np.frombuffer(answer, bool) if answer else False
        return allowed.tobytes(), None in answers

    async def _fates(self, key: bytes, known: Tenant, keys: list[bytes], with_lives: bool) -> tuple[Fates, bool]:
        fates = Fates({each for each in keys if key + each in self._known_erased})
        if not (unknown := [each for each in dict.fromkeys(keys) if each not in fates.erased]):
            return fates, False
        unanswered = by_shard(known, unknown)

        async def ask(shard: int) -> None:
            found = await ask_primary(self._follower, shard, FindErased, key, b"".join(unanswered[shard]), with_lives)
            fates.erased |= found.erased
            fates.lives |= found.lives
            del unanswered[shard]

        with suppress(TimeoutError):
            async with asyncio.timeout(ERASED_S):
                await attempt_all_for_client(map(ask, list(unanswered)))
        if len(self._known_erased) > KNOWN_ERASED:
            self._known_erased.clear()
        self._known_erased.update(key + each for each in fates.erased)
        return fates, bool(unanswered)
