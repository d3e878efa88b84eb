"""The index gives what a dict would while it grows a few chains at a time."""

import random

import pytest

from efface.engine import digest_index
from efface.engine.digest_index import DigestIndex
from efface.engine.heads import keys_in


@pytest.mark.parametrize("seed", range(5))
def test_no_entry_is_lost_as_chains_are_split_and_none_is_linked_with_all_the_rest(seed, monkeypatch):
    monkeypatch.setattr(digest_index, "_SPLIT_CHAINS", 32)
    rng, index, model, linked = random.Random(seed), DigestIndex(16), dict[bytes, int](), list[int]()
    link = DigestIndex._link
    monkeypatch.setattr(DigestIndex, "_link", lambda *given: (linked.append(len(given[1])), link(*given)))
    for _ in range(200):
        fresh = [rng.randbytes(16) for _ in range(rng.choice((1, 30, 100)))]
        model |= zip(fresh, index.add_all(keys_in(b"".join(fresh))).tolist(), strict=True)
        gone = rng.sample(list(model), len(fresh) // 5)
        for digest in gone:
            index.remove(digest)
            del model[digest]
        assert not any(map(index.find, gone))
        assert index.find_all(keys_in(b"".join(model))).tolist() == list(model.values())
    assert list(map(index.find, model)) == list(model.values())
    assert len(model) > 5000 > 300 > max(linked)
