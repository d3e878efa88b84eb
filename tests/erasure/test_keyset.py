import random

import pytest

from efface.engine.keyset import KeySet


@pytest.mark.parametrize("count", [0, 1, 50_000])
def test_members_and_other_keys_are_told_apart(count):
    rng = random.Random(count)
    inside, outside = ([rng.randbytes(16) for _ in range(size)] for size in (count, 1000))
    outside.append(bytes(16))  # looks like an empty slot
    asked = inside + outside
    rng.shuffle(asked)
    keys = KeySet([b"".join(inside[:10]), b"", b"".join(inside[10:])])
    assert sorted(keys.others(b"".join(asked))) == sorted(outside)
    assert sorted(keys.members(b"".join(asked))) == sorted(inside)
    assert keys.others(b"") == keys.members(b"") == []
