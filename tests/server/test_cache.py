from efface.engine.search import SearchView
from efface.server.cache import FILLS_A_REPEAT, MOST_CREDIT, SAMPLED_ONE_IN, ResultCache

VIEW = SearchView(b"t", (0,), 1, 0)


def ask(cache, query):
    hits = cache.get(VIEW, query)
    if not hits and cache.places_to_fill(1):
        cache.put(VIEW, query, 0, b"[]", hash(query))
    return bool(hits)


def test_a_stream_of_new_queries_is_only_sampled_until_one_repeats():
    cache = ResultCache(lambda *_: 0, lambda: 0.0)
    assert [ask(cache, b"first"), ask(cache, b"first")] == [False, True]
    for number in range(2 * MOST_CREDIT):
        ask(cache, b"%d" % number)
    for misses in 1, 2, 5 * SAMPLED_ONE_IN:
        assert sum(len(cache.places_to_fill(misses)) for _ in range(10 * SAMPLED_ONE_IN // misses)) == 10
    assert any(ask(cache, b"popular") for _ in range(SAMPLED_ONE_IN + 1))
    assert [ask(cache, b"new"), ask(cache, b"new")] == [False, True]


def test_a_few_hot_queries_do_not_have_all_the_others_stored():
    cache = ResultCache(lambda *_: 0, lambda: 0.0)
    ask(cache, b"hot")
    cache.places_to_fill(MOST_CREDIT)
    filled = 0
    for _ in range(10 * SAMPLED_ONE_IN):
        assert ask(cache, b"hot")
        filled += len(cache.places_to_fill(10))
    assert filled <= FILLS_A_REPEAT + 100
