"""A search is slightly wrong."""

from efface.api import schemas as s
from efface.base.errors import Refused
from tests.known_bugs.marks import known_bug
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def hits(shop, text, **more):
    return [hit.record for hit in (await shop.ask("search", s.Search(text=text, **more))).hits]


@known_bug("phrase_counts_accents")
@simulated(nodes=1)
async def test_a_phrase_is_found_whatever_its_accents(shop):
    await shop.ask("put_tenant", {"language": "french"})
    await shop.store(record("t1", "ma carte a été refusée hier"))
    assert await hits(shop, "ete refusee", match="phrase") == ["t1"]


@known_bug("accented_words_lengthen_chunk")
@simulated(nodes=1)
async def test_a_word_with_several_stems_counts_once_in_its_chunks_length(shop):
    await shop.ask("put_tenant", {"language": "portuguese"})
    await shop.store(record("short", "conta verificação reclamação informação solicitação"))
    await shop.store(record("long", "conta nova ontem casa mesa livro azul"))
    assert await hits(shop, "conta") == ["short", "long"]


@known_bug("unclear_zone_misses_its_own_clock")
@simulated(nodes=1)
async def test_a_time_in_an_unclear_zone_equals_its_own_clock(shop):
    await shop.store(s.Record("nine", ["ada"], [s.Chunk("ticket")], meta={"due": "2026-05-01 09:00:00 PST"}))
    assert await hits(shop, "ticket", filter=s.Filter(meta={"due": {"$lte": "2026-05-01 09:00:00"}})) == ["nine"]


@known_bug("cursor_takes_other_weights")
@simulated(nodes=1)
async def test_a_cursor_is_refused_with_other_weights(shop):
    await shop.store(*(s.Record(f"t{n}", ["ada"], [s.Chunk("refund " * (n + 1), [10.0, n])]) for n in range(8)))
    asked = {"vector": [1.0, 0], "text": "refund", "k": 2}
    first = await shop.ask("search", asked | {"weights": {"vector": 10, "text": 0}, "paged": True})
    try:
        await shop.ask("search", asked | {"weights": {"vector": 0, "text": 10}, "cursor": first.next})
    except Refused as refusal:
        assert refusal.code == "bad_cursor"
    else:
        raise AssertionError("the cursor was taken")
