"""A read whose reply no frame between nodes could carry is refused with its cause, and a smaller one is answered."""

from efface.api import limits
from efface.api import schemas as s
from efface.base.net import wire
from efface.server import scatter
from efface.shard import listed, previews
from tests.simulation.erasure.test_spellings import refusal, subjects
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step

TOO_LARGE = 413, "too_large"
ADDRESSES = [f"p{n}@example.com" for n in range(40)]


def shrink(monkeypatch, times):
    """A frame, and the limits that keep a reply within one."""
    monkeypatch.setattr(wire, "MAX_FRAME_BYTES", wire.MAX_FRAME_BYTES // times)
    monkeypatch.setattr(listed, "LISTED_BYTES", limits.LISTED_BYTES // times)
    monkeypatch.setattr(scatter, "GATHERED_BYTES", limits.GATHERED_BYTES // times)


def preview(shop, names):
    return shop.once("preview", s.Preview(subjects(*names)))


async def mention_all(shop, id_bytes):
    names = sorted(str(n).rjust(id_bytes, "r") for n in range(100))
    await shop.store(*(record(name, " ".join(ADDRESSES), who="clerk") for name in names))
    return names


@simulated(shards=3)
async def test_a_preview_with_too_many_long_ids_is_refused_and_a_part_of_it_is_whole(shop, monkeypatch):
    names = await mention_all(shop, limits.ID_BYTES)
    for shards in 1, 3:
        await shop.spread(shards)
        with monkeypatch.context() as patch:
            shrink(patch, 128)
            assert await refusal(preview(shop, ADDRESSES[:30])) == TOO_LARGE
            assert [reach.mentions for reach in (await preview(shop, ADDRESSES[:10])).results] == [names] * 10


@simulated(nodes=1)
async def test_a_preview_with_too_many_ids_is_refused_before_it_reads_any(shop, monkeypatch):
    await mention_all(shop, 2)
    shrink(monkeypatch, 512)

    async def is_refused():
        assert await refusal(preview(shop, ADDRESSES)) == TOO_LARGE

    assert not await calls_by_step(shop.world, is_refused(), lambda frame: frame.f_code is previews._ids.__code__)


@simulated(nodes=1)
async def test_a_preview_that_reaches_too_many_other_people_is_refused(shop, monkeypatch):
    others = [[f"other {n} {k}" for k in range(30)] for n in range(20)]
    await shop.store(*(s.Record(f"{who} {n}", [who, *some]) for who in ADDRESSES for n, some in enumerate(others)))
    shrink(monkeypatch, 512)
    assert await refusal(preview(shop, ADDRESSES)) == TOO_LARGE
    assert (await preview(shop, ADDRESSES[:10])).total.other_subjects == 600


@simulated(nodes=5, shards=5)
async def test_a_search_whose_candidates_fill_a_frame_is_refused_with_its_cause(shop, monkeypatch):
    await shop.store(*(record(f"r{n}", "word " + '"' * 30_000) for n in range(20)))
    [shard] = shop.shards
    far = shop.through(next(node for node in shop.world.machines if node not in shard.trusted))
    shrink(monkeypatch, 128)
    assert await refusal(far.once("search", s.Search(text="word", k=20))) == (400, "too_much_text")
    assert len((await far.once("search", s.Search(text="word", k=10))).hits) == 10
