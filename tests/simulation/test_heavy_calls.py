"""The heaviest lawful calls. What they cost is counted here, and timed by benchmarks/neighbours.py."""

import asyncio
import random

from efface.api import schemas as s
from efface.base.net import wire
from efface.engine import parsing
from efface.engine.index import inputs
from efface.engine.shipments import Shipment
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.table import Table
from efface.server import record_drafts
from efface.shard import calls, previews, reach
from efface.shard.writes import plan
from tests.simulation.clients import vector_of
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import delay, is_a, scenario


def test_previews_and_pages_are_right_when_they_take_many_strides_and_records_have_many_subjects(monkeypatch):
    for name, value in {"ROWS_A_STRIDE": 3, "TARGETS_A_SCAN": 2, "MANY_SUBJECTS": 3}.items():
        monkeypatch.setattr(reach, name, value)

    @scenario(shards=2, builtin_workers=False)
    async def script(clients):
        plain, rng, people = Plain(clients), random.Random(0), [f"p{n}" for n in range(25)]
        subjects = {f"r{n}": rng.sample(people, rng.choice([1, 2, 3, 4, 9])) for n in range(40)}
        parents = {f"s{n}": rng.sample(sorted(subjects), 4) for n in range(6)}
        await plain.store(*(s.Record(name, own, record("", "a", "b").chunks) for name, own in subjects.items()))
        await plain.store(*(summary(name, own, "text") for name, own in parents.items()))

        def expected(some, targets):
            records = {name for name, own in subjects.items() if set(own) & set(some)}
            others = {person for name in records for person in subjects[name]} - set(targets)
            return records, {name for name, own in parents.items() if records & set(own)}, others

        for targets in [people[0]], people[:7], [people[3], "nobody", people[3]]:
            found = await plain.ask("preview", s.Preview([s.Target(subject=one) for one in targets]))
            for counted, some in [*zip(found.results, ([one] for one in targets), strict=True), (found.total, targets)]:
                records, artifacts, others = map(len, expected(some, targets))
                assert (counted.records, counted.chunks) == (records, 2 * records)
                assert (counted.artifacts, counted.other_subjects) == (artifacts, others)
        pages = [await plain.ask("lineage", s.LineageQuery(people[0], limit=2))]
        while pages[-1].next:
            pages.append(await plain.ask("lineage", s.LineageQuery(people[0], cursor=pages[-1].next, limit=2)))
        records, artifacts, _ = expected(people[:1], [])
        assert sorted(name for page in pages for name in page.records + page.artifacts) == sorted(records | artifacts)

    script()


def test_the_subjects_of_a_shared_record_are_sent_once_however_many_of_them_are_previewed(monkeypatch):
    sizes, preview = [], previews.preview

    async def measured(view, call: calls.Preview):
        sizes.append(len(wire.encode(answer := await preview(view, call))))
        return answer

    monkeypatch.setattr(previews, "preview", measured)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, people = Plain(clients), [f"p{n}" for n in range(1000)]
        await plain.store(s.Record("shared", people))
        found = await plain.ask("preview", s.Preview([s.Target(subject=one) for one in people[:300]]))
        assert [each.other_subjects for each in (*found.results, found.total)] == [700] * 301
        assert max(sizes) < 8 * 700 + 20 * 300

    script()


def counting(monkeypatch, owner, name, size):
    """The size of each call from now on."""
    sizes, plain = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: (sizes.append(size(*given)), plain(*given))[1])
    return sizes


def test_a_record_is_parsed_once_for_all_replicas_and_a_long_one_in_parts(monkeypatch):
    coded = counting(monkeypatch, inputs, "_encode", len)
    parts = counting(monkeypatch, parsing, "chunk_words", len)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, texts = Plain(clients), [chr(0x4E00 + n) * 20_000 for n in range(5)]
        seen = ""
        for edition in "first", "second":
            coded.clear(), parts.clear()
            records = record("long", *texts, meta={"edition": edition}), record("short", edition)
            seen = (await plain.put(*records, seen=seen)).seen
            assert (sum(coded), parts) == (6, [1] * 5)
        await plain.store(record("long", *texts, embedded=False, meta={"edition": "third"}))
        await plain.fail_over(0)
        for query in (
            s.Search(text=texts[3][:2], filter=s.Filter(meta={"edition": "third"})),
            s.Search(vector_of(texts[3]), k=1),
        ):
            assert [(hit.record, hit.chunk) for hit in (await plain.ask("search", query)).hits] == [("long", 3)]

    script()


def test_many_updates_of_records_with_many_subjects_store_each_a_few_times_and_one_in_a_step(monkeypatch):
    stored = counting(monkeypatch, SegmentStore, "put", lambda _, items: len(items))
    heads_made = counting(monkeypatch, Table, "get", lambda *_: 1)
    monkeypatch.setattr(plan, "STEP_US", 1000)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain, people = Plain(clients), [f"p{n}" for n in range(1000)]
        await plain.store(s.Record("a", people), s.Record("b", people))
        stored.clear(), heads_made.clear()
        versions = await plain.store(*(record("ab"[n % 2], f"v{n // 4}", who=f"q{n // 4}") for n in range(200)))
        assert stored == [1] * 6 and len(heads_made) < 50
        assert [version - versions[0] for version in versions] == [n // 4 for n in range(200)]
        found = await plain.ask("get_record", id="b")
        assert (found.subjects, found.chunks[0].text) == (people + [f"q{n}" for n in range(50)], "v49")

    script()


def test_a_call_that_goes_in_pieces_may_name_an_id_twice_and_is_fenced_as_a_whole(monkeypatch):
    monkeypatch.setattr(record_drafts, "PIECE_US", 1)

    @scenario(builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        reply = await plain.put(record("a", "one"), record("b", "one"), record("a", "two"), seen="")
        assert [result.status for result in reply.results] == ["stored"] * 3 and await plain.text("a") == "two"
        await plain.store(record("b", "newer"))
        late = await plain.put(record("a", "late"), record("b", "late"), seen=reply.seen)
        assert [result.status for result in late.results] == ["stored", "unavailable"]
        assert await plain.text("b") == "newer"

    script()


def test_a_tenant_that_keeps_erasing_gets_its_disk_back():
    @scenario(builtin_workers=False)
    async def script(clients):
        plain, rng = Plain(clients), random.Random(0)
        disk = next(iter(clients.world.machines.values())).disk

        def used():
            return sum(disk.size(path) for path in disk.paths() if path.endswith(".seg"))

        await plain.store(*(record(f"r{n}", "word " * 200) for n in range(300)))
        live = used()
        for second in range(0, 200, 20):
            for _ in range(10 * (second < 80)):
                await plain.store(*(record(f"r{n}", f"{rng.random()} " * 50) for n in rng.sample(range(300), 30)))
            await plain.store(record(f"gone{second}", "x"))
            await plain.erase(f"of gone{second}")
            await asyncio.sleep(20)
        assert used() < 3 * live

    script()


def test_new_records_reach_every_replica_as_a_shipment_and_others_as_its_items(monkeypatch):
    whole = counting(monkeypatch, SegmentStore, "put_resealed", lambda _, records: len(records.heads))
    unpacked = counting(monkeypatch, Shipment, "items", len)

    def batch(prefix, text):
        return [record(f"{prefix}{n}", f"{text} {n}", embedded=n % 2 == 0) for n in range(30)]

    @scenario(builtin_workers=False)
    async def script(clients):
        plain = Plain(clients)
        reply = await plain.put(*batch("a", "first"))
        assert (whole, unpacked) == ([30] * 3, []) and len(await plain.work(3)) == 15
        again = await plain.put(*batch("a", "second"), seen=reply.seen)
        assert (whole, unpacked) == ([30] * 3, [30]) and {each.status for each in again.results} <= {
            "stored",
            "unavailable",
        }
        await plain.erase("of b7")
        statuses = [each.status for each in (await plain.put(*batch("b", "third"))).results]
        assert statuses == ["stored"] * 7 + ["erased"] + ["stored"] * 22

        # The primary takes it whole, and the tombstone reaches the others first.
        whole.clear(), unpacked.clear()
        delay(clients, 0.5, lambda _, __, call: is_a(call, "Replicate") and any(one.shipment for one in call.changes))
        writing = clients.world.spawn(plain.put(*batch("c", "fourth")))
        await clients.world.until(lambda: whole, 5)
        await plain.erase("of c8")
        await writing
        assert (whole, unpacked) == ([30], [30, 30])
        await plain.fail_over(0)
        assert [await plain.text(name) for name in ("a2", "b7", "c8", "c9")] == ["second 2", None, None, "fourth 9"]

    script()
