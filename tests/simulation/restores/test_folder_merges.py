"""A restore from folders gives the highest committed version of each record, whatever their ages and order."""

import asyncio
import random
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.follower import StateFollower
from efface.shard.writes import pending
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup
from tests.simulation.folders import but, only, remains_on_disks, restore_folders
from tests.simulation.plain import record, summary
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated, within

EARLY, LATE = [f"early{n}" for n in range(8)], [f"late{n}" for n in range(8)]


async def served(shop):
    return [name for name in EARLY + LATE if await shop.ask("get_record", id=name)]


@pytest.mark.parametrize("encrypt", [True, False])
def test_the_folders_that_are_ahead_give_their_records_of_a_range_that_has_moved(encrypt):
    @simulated(nodes=5, shards=2, encrypt=encrypt)
    async def run(shop):
        await shop.ask("put_tenant", s.TenantSettings(1))
        await shop.store(*(record(name, "text") for name in EARLY))
        await shop.snapshot()
        (behind := shop.world.machines[shop.shards[0].members[0]]).kill()
        await shop.store(*(record(name, "text") for name in LATE))
        backup = Backup(shop.world)
        behind.start()
        await shop.settle()
        await shop.spread(2)
        await shop.erase("nobody")  # so that the bundle has the moves
        await restore_folders(shop, backup)
        assert await served(shop) == await shop.found("text") == EARLY + LATE

    run()


@simulated(nodes=6, shards=2)
async def test_a_newer_folder_takes_no_record_of_a_range_that_has_moved(shop):
    await shop.ask("put_tenant", s.TenantSettings(1))
    await shop.other("neighbour").store(record("r", "text"))
    await shop.snapshot()
    await shop.store(*(record(name, "text") for name in EARLY))
    backup, newer = Backup(shop.world), shop.shards[0].primary
    await shop.spread(2)
    need(newer not in shop.shards[1].members, "the newer folder to lack the moved range")
    await restore_folders(shop, but(backup, newer), only(Backup(shop.world), newer))
    assert await served(shop) == EARLY


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=3)
async def test_artifacts_follow_the_records_that_a_restore_gives_to_another_shard(shop, shards):
    await shop.store(*(record(name, "secret", who="ann") for name in EARLY), *(record(name, "plain") for name in LATE))
    await shop.spread(shards)
    await shop.store(*(summary(f"of {name}", [name], "digest") for name in EARLY + LATE))
    backup = Backup(shop.world)
    await shop.spread(3)
    await shop.erase("nobody")
    await restore_folders(shop, backup)
    assert await served(shop) == EARLY + LATE and len(await shop.found("digest")) == 16
    await shop.certificate(await shop.erase("ann"))
    assert await shop.found("secret plain digest") == LATE + [f"of {name}" for name in LATE]
    assert not remains_on_disks(shop, "secret")
    await shop.store(*(record(name, "edited", who="cy") for name in LATE))
    assert (await shop.found("plain"), await shop.found("edited")) == ([], LATE)
    await shop.erase("cy")
    assert await shop.found("edited digest") == []


@pytest.mark.parametrize("is_current", [False, True])
@pytest.mark.parametrize("held", [c.FlipMove, c.EndMove])
@simulated(shards=3)
async def test_a_move_that_was_under_way_ends_with_every_record(shop, held, is_current):
    await shop.store(*(record(name, "text", who="ann") for name in EARLY + LATE))
    await shop.store(*(summary(f"of {name}", [name], "digest") for name in EARLY + LATE))
    backup = Backup(shop.world)
    await shop.spread(2)
    propose, stopped = StateFollower.propose, []

    async def stop_at_the_second_shard(follower, *commands, **term):
        tenant = follower.state.tenants.get(shop.world.digests.tenant(shop.name))
        if held in map(type, commands) and tenant.move.source == tenant.shards[1]:
            stopped.append(held)
            raise Unavailable("held up")
        return await propose(follower, *commands, **term)

    with mock.patch.object(StateFollower, "propose", stop_at_the_second_shard):
        await shop.ask("put_tenant", s.TenantSettings(3))
        await reach("the move to stop", lambda: stopped)
        await shop.erase("nobody")
        backup = Backup(shop.world) if is_current else backup
        shop.lose(*shop.world.machines)
    await restore_folders(shop, backup)
    await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
    assert await served(shop) == await shop.found("text") == EARLY + LATE
    await shop.certificate(await shop.erase("ann"))
    assert not await shop.found("text digest")


@simulated(nodes=6)
async def test_a_folder_that_was_copied_while_its_replica_was_filled_does_not_pass_for_whole(shop):
    world, tenants = shop.world, [shop, *(shop.other(f"t{number}") for number in range(7))]
    for tenant in tenants:
        await tenant.store(record("r", "text"))
    leaving = shop.shards[0].members[0]

    def copied():
        newcomers = [world.machines[name] for name in shop.shards[0].joining]
        digests = [world.digests.tenant(tenant.name) for tenant in tenants]
        return sum(bool(inspection.items_on(machine, 0, digest)) for machine in newcomers for digest in digests)

    removing = world.spawn(shop.ask("remove_node", id=leaving))
    need(await reach("the copy to begin", copied, 0.002) < len(tenants), "the copy to be under way")
    backup = Backup(world)
    await removing
    await reach("the removal", lambda: world.etcd.state.nodes[leaving].revoked_at)
    shop.lose(leaving)
    await shop.certificate(await shop.erase("nobody"))
    await restore_folders(shop, backup)
    assert None not in [await tenant.ask("get_record", id="r") for tenant in tenants]


async def fail_on_the_primary(shop, *records) -> Backup:
    """Returns that node's folder, which alone has them. The shard has gone on without it."""
    old, world, seen = shop.shards[0].primary, shop.world, (await shop.put(record("before", "other"))).seen
    world.wires.taps.append(lambda sender, _, call: 1e6 if sender.node == old and is_a(call, "Replicate") else None)
    world.spawn(attempt(shop.through(old).once("write_records", s.WriteRecords(list(records), seen))))
    await asyncio.sleep(0.5)
    image = only(Backup(world), old)
    stored = inspection.items_on(world.machines[old], 0, world.digests.tenant(shop.name)).values()
    need(sum(item.body.chunks[0].text == "ghost" for item in stored) == len(records), "the primary to store them")
    shop.lose(old)
    await shop.store(record("later", "other"))
    await asyncio.sleep(10)
    need(not await shop.found("ghost"), "a write with no effect")
    return image


@pytest.mark.parametrize("spreads", [False, True])
@simulated(nodes=5, shards=2)
async def test_what_a_former_primary_never_committed_stays_out(shop, spreads):
    await shop.store(*(record(name, "plain") for name in EARLY))
    image = await fail_on_the_primary(shop, *(record(name, "ghost") for name in EARLY + LATE))
    await shop.spread(2 if spreads else 1)
    await restore_folders(shop, image, but(Backup(shop.world), *image.images))
    assert (await shop.found("ghost"), await shop.found("plain")) == ([], EARLY)


@pytest.mark.parametrize("then", ["nothing", "spread", "reembed"])
@pytest.mark.parametrize("encrypt", [True, False])
def test_later_folders_take_nothing_from_those_of_a_shard_that_was_given_up(encrypt, then):
    @simulated(nodes=7, shards=2, encrypt=encrypt)
    async def run(shop):
        await shop.ask("put_tenant", s.TenantSettings(1))
        await shop.store(*(record(name, "old") for name in EARLY))
        await shop.snapshot()
        await shop.store(*(record(name, "new") for name in EARLY + LATE), record("hers", "secret", who="ada"))
        await shop.store(summary("of late", LATE, "digest"), summary("of hers", ["hers"], "secret"))
        before, lost = Backup(shop.world), shop.shards[0].members
        await lose_and_give_up(shop)
        await shop.store(record(EARLY[0], "newest"), record(LATE[0], "newest", who="bob"))
        await shop.spread(2 if then == "spread" else 1)
        if then == "reembed":  # which gives the old versions later seqnos
            await shop.ask("change_model", s.Reembed())
            shop.start_worker()
            await asyncio.sleep(10)
        await shop.erase("ada")
        await restore_folders(shop, before, but(Backup(shop.world), *lost))
        for pause_s in 10, 0:  # before and after a worker can have rebuilt the restored summary
            assert not await shop.found("old secret")
            for word, records in ("new", EARLY[1:] + LATE[1:]), ("newest", [EARLY[0], LATE[0]]):
                assert await shop.found(word) in (records, records + ["of late"] * (then == "reembed"))
            await asyncio.sleep(pause_s)
        await shop.certificate(await shop.erase(f"of {LATE[0]}"))
        assert await shop.found("newest") == [EARLY[0]]
        assert not await shop.found("digest") and not remains_on_disks(shop, "secret", "digest")

    run()


@pytest.mark.parametrize("shards", [1, 2])
@simulated(shards=2)
async def test_a_write_that_had_stored_only_its_new_person_is_made_whole(shop, shards):
    await shop.store(*(record(name, "plain", who="ann") for name in EARLY))
    await shop.store(*(summary(f"of {name}", [name], "digest") for name in EARLY))
    with mock.patch.object(pending, "log_subjects", side_effect=Unavailable("held up")):
        need(not await shop.is_stored(*(record(name, "secret", who="bob") for name in EARLY)), "a cut write")
        backup = Backup(shop.world)
    await shop.spread(shards)
    await shop.erase("nobody")
    await restore_folders(shop, backup)
    assert await within(30, lambda: shop.has_text(EARLY[0], "secret")) and await shop.found("secret") == EARLY
    await shop.certificate(await shop.erase("bob"))
    assert not await shop.found("secret plain digest") and not remains_on_disks(shop, "secret")


@simulated()
async def test_a_snapshot_that_is_newer_than_the_folders_gives_its_versions(shop):
    await shop.store(*(record(name, "old") for name in EARLY))
    backup = Backup(shop.world)
    await shop.store(*(record(name, "new") for name in EARLY[:4] + LATE))
    await shop.snapshot()
    await restore_folders(shop, backup)
    assert (await shop.found("old"), await shop.found("new")) == (EARLY[4:], EARLY[:4] + LATE)


@simulated()
async def test_a_snapshot_that_a_restore_has_undone_gives_nothing(shop):
    await shop.store(record("r", "right"))
    wanted = await shop.snapshot()
    await shop.store(record("r", "wrong"))
    await shop.snapshot()
    await shop.restore(wanted)
    await shop.settle()
    backup = Backup(shop.world)
    need(shop.world.etcd.state.snapshots.taken == 2, "no snapshot since the restore")
    await restore_folders(shop, backup)
    assert await shop.text("r") == "right"


@pytest.mark.parametrize("seed", range(12))
def test_a_random_history_with_each_folder_from_another_time(seed):
    rng = random.Random(seed)

    @simulated(nodes=rng.choice([3, 5, 6]), shards=3, encrypt=rng.random() < 0.7)
    async def run(shop):
        history, backups = RandomHistory(shop, rng), []
        due = {name: rng.randrange(2, STEPS) for name in shop.world.machines}
        await shop.ask("put_tenant", s.TenantSettings(1))
        for step in range(STEPS):
            await history.step(step)
            for node in (node for node, at in due.items() if at == step):
                backups.append(history.back_up(node))
        await shop.erase("nobody")
        rng.shuffle(backups)
        await restore_folders(shop, *backups)
        await history.check()
        for person in rng.sample(PEOPLE, 4):
            history.erased.add(person)
            await shop.certificate(await shop.erase(person))
            await history.check()

    run()


STEPS, NAMES, PEOPLE = 14, [f"r{n}" for n in range(12)], [f"p{n}" for n in range(14)]


class RandomHistory:
    """A record's text ends with the step that wrote it."""

    def __init__(self, shop, rng: random.Random) -> None:
        self._shop, self._rng, self._shards = shop, rng, 1
        self._written, self._subjects, self._cited, self.erased = {}, {}, {}, set()
        self._least = {}  # by record, the step of the newest version that some input must have

    async def step(self, step: int) -> None:
        shop, rng = self._shop, self._rng
        living = [name for name in NAMES if name not in self._dead()]
        for name in rng.sample(living, min(4, len(living))):
            subjects = self._subjects.setdefault(name, set())
            gains = not subjects or rng.random() < 0.3
            subjects.add(who := rng.choice(sorted(set(PEOPLE) - self.erased)) if gains else min(subjects))
            await shop.store(record(name, f"text {step}", who=who))
            self._written[name] = step
            if rng.random() < 0.4:
                await shop.store(summary(f"s{step}{name}", [name], "digest"))
                self._cited[f"s{step}{name}"] = name
        if (action := rng.random()) < 0.25 and self._shards < 3:
            self._shards += 1
            await shop.ask("put_tenant", s.TenantSettings(self._shards))
            await asyncio.sleep(rng.choice([0, 0.01, 0.03, 2]))
        elif action < 0.4:
            self.erased.add(who := rng.choice(PEOPLE))
            await shop.erase(who)
        elif action < 0.6:
            (machine := rng.choice(list(shop.world.machines.values()))).kill()
            await asyncio.sleep(rng.choice([0.1, 5]))
            machine.start()
            await asyncio.sleep(rng.choice([0.5, 5]))
        elif action < 0.67:
            await shop.snapshot()
            self._least |= self._written

    def back_up(self, node: str) -> Backup:
        state, digests = self._shop.world.etcd.state, self._shop.world.digests
        tenant = digests.tenant(self._shop.name)
        for name, step in self._written.items():
            if node in state.shards[state.tenants[tenant].shard_of(digests.of(tenant, "record", name))].trusted:
                self._least[name] = step
        return only(Backup(self._shop.world), node)

    def _dead(self) -> set[str]:
        return {name for name, subjects in self._subjects.items() if subjects & self.erased}

    async def check(self) -> None:
        shop, dead = self._shop, self._dead()
        for name in self._subjects:
            text = await shop.text(name)
            if name in dead:
                assert not text, name
            elif name in self._least:
                assert text and int(text.split()[-1]) >= self._least[name], name
        assert dead.isdisjoint(map(self._cited.get, await shop.found("digest")))
        found = await shop.found("text")
        assert len(found) == len(set(found)) and self._least.keys() - dead <= set(found)
