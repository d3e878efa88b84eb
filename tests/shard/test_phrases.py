from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from efface.engine import phrases
from efface.engine.phrases import Phrases

words = st.text("abAß\U0010ffff", min_size=1, max_size=3)
steps = st.lists(st.tuples(st.integers(0, 30), st.lists(words, max_size=4)), max_size=120)


@settings(deadline=None)
@given(steps, st.text("abAs", max_size=2), st.integers(1, 6))
def test_the_best_phrases_are_those_of_a_plain_count(changes, prefix, count):
    block, phrases._BLOCK = phrases._BLOCK, 2
    try:
        listed, plain = Phrases(), {}
        for number, some in changes:
            listed.remove(bytes([number]))
            plain[number] = set(some)
            if some:
                listed.add(bytes([number]), some)
        counts = Counter(phrase for some in plain.values() for phrase in some)
        matching = [pair for pair in counts.items() if pair[0].casefold().startswith(prefix.casefold())]
        assert listed.top(prefix, count) == sorted(matching, key=lambda p: (-p[1], p[0].casefold(), p[0]))[:count]
        assert {phrase for _, phrase in listed._splits} <= set(listed.listed()) == set(counts)
    finally:
        phrases._BLOCK = block
