"""A write within every limit is stored at the first try, in short steps, or is refused before anything changes."""

import asyncio
import random
import traceback
from collections import Counter

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base import spellings
from efface.base.digests import unpack
from efface.base.net import wire
from efface.client.session import WRITE_PATIENCE_S
from efface.engine.index import runs, terms
from efface.engine.purge import compact
from efface.server import record_drafts, writing
from efface.shard.replica import Replica
from efface.shard.replication.primary import Primary
from efface.shard.writes import budget
from tests.set_up import need
from tests.simulation.erasure.test_spellings import refusal
from tests.simulation.plain import Plain, record, result_of, summary
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.scripted import Tenant, reach, simulated
from tests.simulation.steps import calls_by_step

SIX_LETTERS = "\N{SQUARE KIROMEETORU}"  # once it is normalised
CHINESE = list(map(chr, range(0x4E00, 0x5E00)))


def chinese(seed, chunks=8):
    return ["".join(random.Random(f"{seed} {n}").choices(CHINESE, k=21_000)) for n in range(chunks)]


def watch_calls(clients, name):
    calls = []
    clients.world.wires.taps.append(lambda _, __, call: calls.append(call) if is_a(call, name) else None)
    return calls


async def write_once(plain, *records, seen=None):
    return await plain.world.ask("write_records", plain.tenant, s.WriteRecords(list(records), seen))


def count_parses(monkeypatch, loop):
    """The letters that are parsed in each step."""
    by_step, caseless = Counter(), terms.caseless
    monkeypatch.setattr(terms, "caseless", lambda text: by_step.update({loop.steps: len(text)}) or caseless(text))
    return by_step


@pytest.mark.parametrize("nodes", [("n1", "n1"), ("n1", "n2"), ("n2", "n3"), ("n3", "n1")], ids="-".join)
def test_no_step_parses_more_than_one_chunk_of_a_long_record(nodes, monkeypatch):
    @scenario(builtin_workers=False)
    async def script(clients):
        parses = count_parses(monkeypatch, clients.world.loop)
        for node, texts in zip(nodes, [chinese("new"), chinese("updated")], strict=True):
            plain = Tenant(clients).through(node)
            await plain.store(record("long", *texts, embedded=False))
            assert [hit.text for hit in (await plain.ask("search", s.Search(text=texts[5][:9], k=1))).hits] == [
                texts[5]
            ]
        while jobs := (await plain.ask("lease_jobs", s.Lease(["embed"]))).jobs:
            await plain.ask("complete_jobs", s.CompleteJobs(list(map(result_of, jobs))))
        assert await plain.embedded() == set(texts)
        fenced = nodes[0] != nodes[1]  # the first try of a node that has not seen the earlier write
        assert sum(parses.values()) // 21_000 == (3 + fenced) * 8  # once for each change, and on no backup
        assert max(parses.values()) == 21_000

    script()


def test_a_load_and_a_compaction_take_long_records_one_by_one(monkeypatch):
    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        plain, machine, slices = Plain(clients), clients.world.machines["n1"], []
        await plain.store(*(record(f"r{n}", *chinese(n, 5)) for n in range(4)))
        parses, apply = count_parses(monkeypatch, clients.world.loop), Replica.apply
        machine.kill(power=False)
        machine.start()
        monkeypatch.setattr(
            Replica, "apply", lambda self, *more, **named: slices.extend(self.slices()) or apply(self, *more, **named)
        )
        await plain.store(record("short", "text"))
        assert (sum(parses.values()), max(parses.values())) == (4 * 5 * 21_000, 5 * 21_000)

        [slice_] = {each for each in slices if each.tenant == clients.world.digests.tenant(TENANT)}
        sparse = [list(slice_.catalog.heads)]
        monkeypatch.setattr(slice_.segment_store, "sparse_keys", lambda _: sparse.pop() if sparse else [])
        parses.clear()
        await compact(slice_)
        assert (sum(parses.values()), max(parses.values())) == (4 * 5 * 21_000, 21_000)

    script()


@pytest.mark.parametrize("seen", [None, ""])
def test_a_heavy_batch_goes_in_short_calls_and_keeps_each_ids_order(seen, monkeypatch):
    monkeypatch.setattr(budget, "HEAVY_US", 100_000)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, calls = Plain(clients), watch_calls(clients, "WriteRecords")
        names = ["a", "b", "c", "a", "d", "b", "a"]
        records = [record(name, *chinese(n, 5)) for n, name in enumerate(names)]
        results = (await write_once(plain, *records, seen=seen)).results
        assert [(result.id, result.status) for result in results] == [(name, "stored") for name in names]
        assert [call.drafts[0].body.id for call in calls] == ["a", "b", "c", "d"]
        for name, last in {each.id: each for each in records}.items():
            assert await plain.text(name) == "\n".join(chunk.text for chunk in last.chunks)

    script()


def test_a_heavy_batch_of_artifacts_goes_in_short_calls(monkeypatch):
    monkeypatch.setattr(budget, "HEAVY_US", 40_000)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, calls, texts = Plain(clients), watch_calls(clients, "WriteArtifacts"), chinese(0, 7)
        await plain.store(record("r", "text"))
        await plain.store(*(summary(name, ["r"], text) for name, text in zip("abcadef", texts, strict=True)))
        assert [call.drafts[0].id for call in calls] == ["a", "c", "d", "f"]
        assert [await plain.text(name) for name in "bcadef"] == texts[1:]

    script()


async def post_once(shop, *artifacts, seen):
    reply = await shop.once("write_artifacts", s.WriteArtifacts(list(artifacts), seen))
    return [result.status for result in reply.results]


@pytest.mark.parametrize("seen", [None, ""])
@simulated()
async def test_a_heavy_batch_that_repeats_an_id_goes_in_short_calls(shop, monkeypatch, seen):
    monkeypatch.setattr(budget, "HEAVY_US", 40_000)
    calls, texts = watch_calls(shop.clients, "WriteArtifacts"), chinese(0, 7)
    await shop.store(record("r", "text"))
    batch = [summary(name, ["r"], text) for name, text in zip("abcdefa", texts, strict=True)]
    assert await post_once(shop, *batch, seen=seen) == ["stored"] * 7
    assert [len(call.drafts) for call in calls] == [7, 5, 3, 1]
    assert [await shop.text(name) for name in "bcdefa"] == texts[1:]


@simulated()
async def test_a_heavy_batch_with_a_fenced_artifact_goes_in_short_calls_and_its_child_waits(shop, monkeypatch):
    monkeypatch.setattr(budget, "HEAVY_US", 40_000)
    await shop.store(record("r", "text"))
    [newer] = (await shop.put(summary("a", ["r"], "newer"))).results
    calls = watch_calls(shop.clients, "WriteArtifacts")
    batch = [summary(name, ["r"], text) for name, text in zip("abcdef", chinese(0, 6), strict=True)]
    child = summary("child", [], "text", s.Parent(artifact="a", version=newer.version))
    statuses = await post_once(shop, *batch, child, summary("a", ["r"], "newer"), seen="")
    assert statuses == ["unavailable", *["stored"] * 5, "unavailable", "unavailable"]
    assert [len(call.drafts) for call in calls] == [8, 6, 4, 2]
    assert [await shop.text("a"), await shop.text("child")] == ["newer", None]


@simulated()
async def test_the_rest_of_a_batch_does_not_land_over_a_write_that_came_between_its_calls(shop, monkeypatch):
    monkeypatch.setattr(budget, "HEAVY_US", 100_000)
    first, second = record("a", *chinese(0, 5)), record("a", *chinese(1, 5))
    monkeypatch.setattr(budget, "RUN_PIECES", 1)
    delay(shop.clients, 3.0, lambda _, __, call: is_a(call, "WriteRecords") and call.earlier.own)
    writing = shop.world.spawn(shop.once("write_records", s.WriteRecords([first, second], "")))
    await reach("the first write to be stored", lambda: shop.text("a"), 0.1)
    await shop.store(record("a", "newer"))
    assert [result.status for result in (await writing).results] == ["stored", "unavailable"]
    assert await shop.text("a") == "newer"


@pytest.mark.parametrize("seen", [None, ""])
@simulated()
async def test_many_long_writes_of_one_record_go_in_short_calls(shop, monkeypatch, seen):
    monkeypatch.setattr(budget, "HEAVY_US", 100_000)
    monkeypatch.setattr(budget, "RUN_PIECES", 5)
    calls, versions = watch_calls(shop.clients, "WriteRecords"), [chinese(n, 5) for n in range(4)]
    reply = await shop.once("write_records", s.WriteRecords([record("a", *texts) for texts in versions], seen))
    assert [result.status for result in reply.results] == ["stored"] * 4
    assert [len(call.drafts) for call in calls] == [4, 3, 2, 1]
    assert await shop.text("a") == "\n".join(versions[-1])


@scenario(builtin_workers=False)
async def test_a_large_batch_goes_in_parts_and_a_lost_part_is_in_doubt(clients):
    plain, calls = Plain(clients), watch_calls(clients, "WriteRecords")
    records = [s.Record(f"r{n}", ["ada"], [s.Chunk("x" * limits.TEXT_BYTES)] * 8) for n in range(24)]
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "WriteRecords") and call.drafts[0].body.id == "r16")
    results = (await write_once(plain, *records, seen="")).results
    assert [(each.status, each.doubt == "unanswered") for each in results] == [("stored", False)] * 16 + [
        ("unavailable", True)
    ] * 8
    assert max(len(wire.encode(call)) for call in calls) < writing.CALL_BYTES + limits.MIB


def test_a_batch_that_grows_past_a_frame_is_refused_whole(monkeypatch):
    monkeypatch.setattr(record_drafts, "WRITTEN_BYTES", 1 << 20)

    @scenario(nodes=1)
    async def script(clients):
        plain = Plain(clients)
        records = [s.Record(f"r{n}", ["ada"], meta={"a": {"b": [1e15] * 7000}}) for n in range(10)]
        assert await refusal(write_once(plain, *records)) == (413, "too_large")
        assert await plain.text("r0") is None
        await plain.store(*records[:5])

    script()


@scenario(nodes=1)
async def test_what_normalising_makes_far_longer_is_refused(clients):
    plain, long = Plain(clients), SIX_LETTERS * 160
    for bad in (
        record("r", 10 * long),
        record("r", suggest=[long] * 10),
        s.Record("r", [f"{n}{long}" for n in range(10)]),
    ):
        assert await refusal(write_once(plain, record("first", "text"), bad)) == (400, "text_grows")
    assert await plain.text("first") is None
    ordinary = [
        "\u0e04\u0e33\u0e2a\u0e31\u0e48\u0e07 " * 3000,
        "\u7b49\u4e00\u4e0b\u5427\u8bf7\u7a0d\u7b49\u7247\u523b\u2026\u2026" * 1900,
    ]
    await plain.store(record("r", *ordinary, long))
    assert await refusal(plain.put(summary("a", ["r"], 10 * long))) == (400, "text_grows")


@scenario(nodes=1)
async def test_no_step_checks_all_the_subjects_of_a_batch(clients):
    records = [s.Record(f"r{n}", [f"Ann <{n}.{i}@x.org>" for i in range(1000)]) for n in range(5)]
    request = s.WriteRecords(records, check=True)
    folds = await calls_by_step(
        clients.world,
        Plain(clients).ask("write_records", request),
        lambda frame: frame.f_code is spellings.address_of.__code__,
    )
    assert sum(folds) >= 5000
    assert max(folds) < 1000


@scenario(builtin_workers=False)
async def test_many_updates_of_records_with_many_subjects_cost_little_more_than_one(clients):
    plain, members = Plain(clients), [f"member{n}" for n in range(3000)]
    for first in range(0, 3000, 1000):
        await plain.store(*(s.Record(name, members[first : first + 1000]) for name in "ab"))

    async def unpacked(count):
        updates = [record(name, f"{count} {n}", who=f"{count} {n % 3}") for n in range(count) for name in "ab"]
        is_unpacking = lambda frame: frame.f_code.co_qualname.startswith(unpack.__qualname__)  # noqa: E731
        return sum(await calls_by_step(plain.world, plain.store(*updates), is_unpacking))

    one, many = await unpacked(1), await unpacked(200)
    assert many < 2 * one, (one, many)
    for name in "ab":
        assert (await plain.ask("get_record", id=name)).subjects == [*members, "1 0", "200 0", "200 1", "200 2"]
        assert await plain.text(name) == "200 199"
    await plain.erase("member1500")
    assert [await plain.text(name) for name in "ab"] == [None, None]


def test_subjects_that_an_update_does_not_list_count_towards_the_limit(monkeypatch):
    monkeypatch.setattr("efface.shard.writes.working_copy.SUBJECTS_IN_ALL", 4)

    @scenario(nodes=1)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(s.Record("r", ["a", "b", "c"]))
        results = (await plain.put(*(s.Record("r", [who]) for who in "dea"))).results
        assert [result.status for result in results] == ["stored", "too_many_subjects", "stored"]
        assert (await plain.ask("get_record", id="r")).subjects == list("abcd")

    script()


def test_a_member_that_takes_long_over_a_long_record_is_not_dropped(monkeypatch):
    @scenario(builtin_workers=False)
    async def script(clients):
        plain, replicate = Plain(clients), Replica.replicate
        await plain.store(record("short", "text"))
        epoch, ready_s = plain.shards[0].epoch, clients.world.loop.time() + 3

        async def slowly(replica, call):
            await replicate(replica, call)
            if any(item.head.chunks > 1 for change in call.changes for item in change.items):
                await asyncio.sleep(ready_s - clients.world.loop.time())

        monkeypatch.setattr(Replica, "replicate", slowly)
        await plain.store(record("long", *chinese(0, 36)))
        assert plain.shards[0].epoch == epoch

    script()


@scenario()
async def test_a_search_outwaits_a_long_step_of_every_store(clients):
    plain, world = Plain(clients), clients.world
    await plain.store(record("hers", "ticket", who="ada"), record("his", "ticket"))
    for machine in world.machines.values():
        for address, end in machine.ends.items():
            if address.role == "store":
                end.process.pauses += 1
                world.loop.call_later(1.0, world.loop.resume, end.process)
    await plain.erase("ada")
    found = await world.ask("search", plain.tenant, s.Search(text="ticket"))
    assert ([hit.record for hit in found.hits], found.partial) == (["his"], False)


def test_results_for_long_records_do_not_pile_up_before_the_members(monkeypatch):
    @scenario(builtin_workers=False)
    async def script(clients):
        plain, stored_s, put = Plain(clients), [], Primary.put
        await plain.store(*(record(f"r{n}", *chinese(n, 24), embedded=False) for n in range(2)))
        jobs = []
        while len(jobs) < 2:
            jobs += (await plain.ask("lease_jobs", s.Lease(["embed"]))).jobs
        delay(clients, 0.5, lambda _, __, call: is_a(call, "Replicate") and call.changes)
        monkeypatch.setattr(Primary, "put", lambda *given: stored_s.append(clients.world.loop.time()) or put(*given))
        outcomes = await plain.ask("complete_jobs", s.CompleteJobs(list(map(result_of, jobs))))
        assert [each.status for each in outcomes.results] == ["stored"] * 2
        assert stored_s[1] - stored_s[0] >= 0.5

    script()


def test_a_batch_of_tickets_full_of_links_goes_in_short_calls():
    @scenario(builtin_workers=False)
    async def script(clients):
        plain, calls = Plain(clients), watch_calls(clients, "WriteRecords")
        links = " ".join(f"a/b/c/d/e/f/g/h/{n}@x.y--a--b--c--d--e--f--g--h" for n in range(700))
        await write_once(plain, *(record(name, links) for name in "abcd"))
        assert len(calls) > 1

    script()


def test_a_batch_that_outlasts_the_clients_patience_gets_further_at_each_try(monkeypatch):
    monkeypatch.setattr(budget, "HEAVY_US", 0)

    @scenario(nodes=1, builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        await plain.store(record("r", "text"))
        delay(clients, 1, lambda _, __, call: is_a(call, "WriteArtifacts"))
        left = [summary(f"s{n}", ["r"], "text") for n in range(40)]
        while left:
            async with asyncio.timeout(WRITE_PATIENCE_S):
                results = (await plain.world.ask("write_artifacts", plain.tenant, s.WriteArtifacts(left, ""))).results
            assert results[0].status == "stored"
            left = [post for post, result in zip(left, results, strict=True) if result.status != "stored"]
        assert [await plain.text(f"s{n}") for n in range(40)] == ["text"] * 40

    script()


@simulated(nodes=2)
async def test_the_longest_sort_of_words_on_the_loop_does_not_grow_with_the_record(shop, monkeypatch):
    sizes, sort, sort_aside = [], runs._sort, runs.sort_aside

    def on_a_thread(*item):
        assert any(call.name == "run" and call.filename.endswith("disk.py") for call in traceback.extract_stack())
        ready = sort_aside(*item)
        sizes.pop()
        return ready

    monkeypatch.setattr(runs, "_sort", lambda base, open_, run: sizes.append(open_.postings) or sort(base, open_, run))
    monkeypatch.setattr("efface.engine.index.writer.sort_aside", on_a_thread)
    await shop.store(record("short", *chinese("short", 2)))
    of_the_short = max(need(sizes, "a record's words to be sorted"))
    texts = [*chinese("long", 16), "canary ada@x.org"]
    await shop.store(record("before", "canary"), record("long", *texts, who="ann"), record("after", "canary"))
    assert max(sizes) < 2 * of_the_short
    for node in shop.world.machines:
        assert await shop.through(node).found("canary") == ["after", "before", "long"]
    assert (await shop.ask("preview", s.Preview([s.Target("ada@x.org")]))).results[0].mentions == ["long"]
    assert (await shop.certificate(await shop.erase("ann")))["records"] == 1
    assert await shop.found("canary") == ["after", "before"]


@simulated(nodes=1)
async def test_words_that_are_sorted_ahead_give_the_very_same_run(shop, monkeypatch):
    pairs, sort = [], runs.OpenRun.sorted

    def sort_both_ways(open_, blocks, ready=None):
        run = sort(open_, blocks, ready)
        if ready:
            both = run, sort(open_, blocks)
            pairs.append([bytes(blocks.arena.bytes[one.at : one.at + blocks.sizes[one.at][1]]) for one in both])
            blocks.free(both[1].at)
        return run

    monkeypatch.setattr(runs.OpenRun, "sorted", sort_both_ways)
    repeating = [" ".join(f"w{n * n % (97 + chunk)}" for n in range(2000)) for chunk in range(200)]
    await shop.store(record("a", *chinese("a"), meta={"size": 3}), record("b", *repeating))
    assert [ahead == in_place for ahead, in_place in pairs] == [True, True]
