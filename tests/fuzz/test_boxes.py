"""Sealing and opening many messages at once, against the library."""

import random

import numpy as np
import pytest

from efface.engine.storage.cipher import NONCE_BYTES, Cipher, Messages


def some_messages(rng: random.Random) -> list[bytes]:
    sizes = [*range(1, 70), *(rng.randrange(1, rng.choice([300, 5000])) for _ in range(rng.randrange(200))), 200_000]
    return [rng.randbytes(size) for size in rng.sample(sizes, rng.choice([1, 5, len(sizes), len(sizes)]))]


def ranges_for(messages: list[bytes], cipher: Cipher, rng: random.Random) -> tuple[np.ndarray, np.ndarray]:
    sizes = np.array([NONCE_BYTES + len(message) + cipher.tag_bytes for message in messages])
    ends = (sizes + [rng.randrange(3) for _ in messages]).cumsum()
    return ends - sizes, ends


@pytest.mark.parametrize("seed", range(40))
def test_what_is_sealed_together_is_what_the_library_seals_under_nonces_that_count_up(seed):
    rng = random.Random(seed)
    entropy = rng.choice([rng.randbytes, lambda _: (2 * (2**64 - 3)).to_bytes(12)])
    cipher, messages = Cipher(rng.randbytes(32) if seed % 8 else None, entropy), some_messages(rng)
    starts, ends = ranges_for(messages, cipher, rng)
    data, expected = bytearray(int(ends[-1])), bytearray(int(ends[-1]))
    cipher.seal_all(Messages.of(messages), data, starts)
    first = int.from_bytes(data[starts[0] : starts[0] + NONCE_BYTES])
    for at, (message, start, end) in enumerate(zip(messages, starts, ends, strict=True)):
        nonce = (first + at).to_bytes(NONCE_BYTES)
        expected[start:end] = nonce + cipher.seal(nonce, message, None)
    assert data == expected


@pytest.mark.parametrize("seed", range(40))
def test_a_box_with_any_bit_changed_gives_nothing_and_the_others_open(seed):
    rng = random.Random(seed)
    cipher, messages = Cipher(rng.randbytes(32) if seed % 8 else None), some_messages(rng)
    starts, ends = ranges_for(messages, cipher, rng)
    data, lost = bytearray(rng.randbytes(int(ends[-1]))), []
    for at, (start, end) in enumerate(zip(starts, ends, strict=True)):
        data[start:end] = (nonce := rng.randbytes(NONCE_BYTES)) + cipher.seal(nonce, messages[at], None)
        if rng.random() < 0.5:
            data[rng.choice([start, end - 1, end - 5, rng.randrange(start, end)])] ^= 1 << rng.randrange(8)
            lost.append(messages[at][:16] * (len(messages[at]) >= 16))
            messages[at] = b""
    opened = cipher.open_all(bytes(data), starts, ends)
    assert list(opened.each()) == messages and not any(start in opened.data for start in filter(None, lost))


def test_ranges_that_do_not_fit_are_refused():
    cipher, starts = Cipher(bytes(32)), np.arange(100) * 30
    for bad_starts, ends in (starts, starts + 27), (starts, starts + 31), (starts - 1, starts + 30):
        with pytest.raises(ValueError, match="range"):
            cipher.open_all(bytes(3000), bad_starts, ends)
    with pytest.raises(ValueError, match="outside"):
        cipher.seal_all(Messages.of([b"abc"] * 100), bytearray(3000), starts)
    with pytest.raises(ValueError, match="add up"):
        Messages.end_to_end(b"abc", np.array([2**32 - 1, 4], np.uint32))
