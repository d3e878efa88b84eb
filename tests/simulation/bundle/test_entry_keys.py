"""The entries' keys in random histories. Every entry is kept for good, as in a mirror with versions."""

import asyncio
import contextlib
import os
import random
from collections.abc import Iterator
from itertools import product
from unittest.mock import patch

import msgspec
import pytest

from efface.base.digests import unpack
from efface.bundle import write_backups
from efface.bundle.entries import Changes, open_entry
from efface.bundle.envelopes import Envelope, open_envelope
from efface.bundle.recovery_log.segments import Entry
from efface.bundle.sealing import unseal
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.recording.client import RecoveryLog
from efface.shard.recovery.sealer import Sealer
from tests.set_up import need
from tests.simulation.bundle.test_recovery_records import manifests_of, restored
from tests.simulation.mirror_faults import place_away, unsettled
from tests.simulation.plain import record
from tests.simulation.redactions import result_of
from tests.simulation.scripted import PATIENCE_S, reach, simulated
from tests.simulation.writes.test_following import deletion

HISTORIES = int(os.environ.get("EFFACE_KEY_HISTORIES", "2"))
BEFORE_THE_RECORD = 128 + 32  # an entry's head, and its envelope's


class Witness:
    def __init__(self, shop) -> None:
        self.shop, self.sent, self.acknowledged, self.sealers = shop, list[Entry](), list[Entry](), set[Sealer]()

    @contextlib.contextmanager
    def watching(self):
        async def append(log, shard, term, number, sealed) -> None:
            self.sent.append(entry := Entry(shard, 0, term, number, sealed))
            await real_append(log, shard, term, number, sealed)
            self.acknowledged.append(entry)

        def seal(sealer, *arguments) -> bytes:
            self.sealers.add(sealer)
            return real_seal(sealer, *arguments)

        real_append, real_seal = RecoveryLog.append, Sealer.seal
        with patch.object(RecoveryLog, "append", append), patch.object(Sealer, "seal", seal):
            yield

    def readable(self) -> list[Changes]:
        """With what the bundle has, and what the present primaries remember."""
        shards = self.shop.world.etcd.state.shards
        present = [each for each in self.sealers if shards[each._replica.number].term == each._term]
        manifests = [manifest for _, manifest in manifests_of(self.shop)] + [
            each._manifest_writer.held for each in present
        ]
        found = [open_entry(entry, manifest) for entry, manifest in product(self.sent, manifests)]
        for entry, envelope in product(self.sent, list(self.envelopes_of(present))):
            with contextlib.suppress(ArchiveError):
                found.append(unseal(envelope._key, "entry", entry.sealed[BEFORE_THE_RECORD:], Changes))
        return list(filter(None, found))

    def envelopes_of(self, sealers: list[Sealer]) -> Iterator[Envelope]:
        for sealer in sealers:
            yield from (each for each in vars(sealer).values() if isinstance(each, Envelope))
            yield from (each.envelope for each in sealer._sealed.values())

    def shows(self, person: str, text: str) -> bool:
        world, found = self.shop.world, self.readable()
        digest = world.digests.of(world.digests.tenant(self.shop.name), "subject", person)
        secrets = [write_backups.secret_from(secret) for name, secret in world.secrets.items() if "archive" in name]
        items = [
            open_envelope(key, write_backups.ITEMS, each.items, write_backups.Items)
            for each in found
            for key in secrets
        ]
        recovery_records = (
            recovery_record for each in found for its in each.recovery_records.values() for recovery_record in its
        )
        is_paired = any(digest in unpack(recovery_record.subjects or b"") for recovery_record in recovery_records)
        return is_paired or any(each in msgspec.msgpack.encode(items) for each in (digest, text.encode()))

    def has_every_key_that_is_needed(self) -> bool:
        manifests = dict(manifests_of(self.shop))
        later = (each for each in self.acknowledged if each.stamp > manifests[each.shard].folded)
        return all(open_entry(each, manifests[each.shard]) for each in later)


@pytest.mark.parametrize(("nodes", "seed"), list(product((3, 7), range(HISTORIES))))
def test_a_purge_leaves_no_key_to_her_entries_and_takes_none_that_is_needed(nodes, seed):
    rng, living = random.Random(seed), dict[str, str]()

    async def write(shop, name: str, text: str, **fields) -> str:
        result = await result_of(shop, record(name, text, **fields))
        need(result.status == "stored", "a write")
        living[name] = text
        return result.erasure

    async def upset(shop, step: int) -> None:
        world, kind = shop.world, rng.choice(["calm", "failover", "away", "away", "spread", "give-up"])
        shard = rng.choice(world.etcd.state.tenants[world.digests.tenant(shop.name)].shards)
        if kind == "spread":
            await shop.spread(2)
        elif kind == "give-up" and nodes == 7 and not any(machine.gone for machine in world.machines.values()):
            await shop.settle()
            shop.lose(*shop.shards[0].members)
            await shop.give_up_first_shard()
        elif kind != "calm" and not any(machine.gone for machine in world.machines.values()):
            await shop.settle()
            with place_away(world, shop.bundle.place) if kind == "away" else contextlib.nullcontext():
                await shop.fail_over(shard)
                await write(shop, f"meanwhile {step}", "text")

    async def look_on(witness: Witness) -> None:
        while witness.has_every_key_that_is_needed():
            await asyncio.sleep(0.25)

    @simulated(nodes=nodes, shards=2, bundle_mirrors="/mirror", evict_after_s=45.0)
    async def script(shop):
        await shop.store(record("first", "text"))
        await shop.world.until(lambda: unsettled(shop.world), PATIENCE_S)
        taken = await shop.snapshot()
        with (witness := Witness(shop)).watching():
            looking = shop.world.spawn(look_on(witness))
            for step in range(5):
                await write(shop, name := f"hers {step}", text := f"secret {step}", who=f"ada {step}")
                await write(shop, f"kept {step}", f"text {step}")
                need(witness.shows(f"ada {step}", text), "her entry")
                await upset(shop, step)
                if rng.random() < 0.3:
                    person, erasure = (
                        "nobody",
                        await write(shop, name, "clean", who=f"ada {step}", revision=2, redact=True),
                    )
                else:
                    erasure = await shop.erase(person := f"ada {step}")
                    del living[name]
                if rng.random() < 0.5:
                    await asyncio.sleep(rng.uniform(0, 2))
                    await write(shop, f"during {step}", "text")
                    await upset(shop, 10 + step)
                await shop.certificate(erasure)
                assert not witness.shows(person, text)
            assert not looking.done()
            looking.cancel()
            await reach("a deletion", lambda: shop.is_stored(deletion("first")))
        await restored(shop, taken)
        assert not await shop.text("first") and not await shop.found("secret")
        assert nodes < 7 or {name: await shop.text(name) for name in living} == living

    script()
