import random

import pytest

from efface.erasure.living import Living


@pytest.mark.parametrize("count", [0, 1, 50_000])
def test_exactly_the_other_keys_are_picked_out(count):
    rng = random.Random(count)
    inside, outside = ([rng.randbytes(16) for _ in range(size)] for size in (count, 1000))
    outside.append(bytes(16))  # looks like an empty slot
    asked = inside + outside
    rng.shuffle(asked)
    living = Living([b"".join(inside[:10]), b"", b"".join(inside[10:])])
    assert sorted(living.others(b"".join(asked))) == sorted(outside)
    assert living.others(b"") == []
