"""A word of a query may have several stems. It is still one word, for BM25 and for `match: all`."""

import json
import math
from collections import Counter

import pytest

from efface.base.languages import sought_stems, stems_of
from efface.engine.index.reader import merge
from efface.engine.query import Query
from tests.index.harness import TENANT, record

# The first of each line has two stems, and each of the others has only one of those.
FORMS = ["copi\u00f3 copia copa", "garant\u00edas garantizar garantias", "com\u00ed comer comi"]
WORDS = [word for forms in FORMS for word in forms.split()]


def expected(texts: list[str], asked: str, all_words: bool) -> dict[str, float]:
    counts = [Counter(stems_of(text.split(), "spanish")) for text in texts]
    mean, scores, lacking = sum(map(Counter.total, counts)) / len(counts), Counter[str](), set()
    for stems in sought_stems(asked.split(), "spanish"):
        holders = max(sum(stem in count for count in counts) for stem in stems)
        idf = math.log(1 + (len(counts) - holders + 0.5) / (holders + 0.5))
        for n, count in enumerate(counts):
            if times := max(count[stem] for stem in stems):
                scores[str(n)] += idf * times * 2.2 / (times + 1.2 * (0.25 + 0.75 * count.total() / mean))
            elif all_words:
                lacking.add(str(n))
    return {id: score for id, score in scores.items() if id not in lacking}


@pytest.mark.parametrize(("count", "others"), [(100, 5), (5000, 5), (5000, 400)], ids=["open", "columns", "postings"])
async def test_a_word_scores_by_its_best_stem_on_one_node_and_on_two(make_node, rng, count, others):
    vocabulary = WORDS + [f"w{n}" for n in range(others)]
    texts = [" ".join(rng.choice(vocabulary, rng.integers(1, 12))) for _ in range(count)]
    items, nodes = [record(str(n), (text, None)) for n, text in enumerate(texts)], [make_node() for _ in range(3)]
    for node, own in zip(nodes, (items, items[::2], items[1::2]), strict=True):
        node.index.language = "spanish"
        await node.load(own)
    assert all(len(sought_stems(forms.split()[:1], "spanish")[0]) == 2 for forms in FORMS)
    for text in "copi\u00f3", "w1 copi\u00f3 com\u00ed", "copa garant\u00edas copia copi\u00f3":
        for all_words in False, True:
            scores, asked = expected(texts, text, all_words), {"text": text, "all_words": all_words, "k": 20}
            hits = nodes[0].search(language="spanish", **asked)
            best = sorted(scores.values(), reverse=True)[:20]
            assert [hit["score"] for hit in hits] == pytest.approx(best, rel=2e-3)
            assert [scores[hit["record"]] for hit in hits] == pytest.approx(best, rel=2e-3)
            query = Query(language="spanish", candidates=1000, **asked)
            parts = [node.reader.gather([(0, TENANT)], query) for node in nodes[1:]]
            assert json.loads(merge(parts, query)[0]) == hits


def test_words_that_share_a_stem_count_once():
    assert list(map(set, sought_stems(["copa", "mesa", "copia", "copi\u00f3", "mesas"], "spanish"))) == [
        {"cop", "copi"},
        {"mes"},
    ]
