"""The native loop that takes the bodies of a batch of searches apart."""

from efface.engine.index.kernel import NUMBERS, ffi, lib, pieces_of

_CHARACTERS = ffi.typeof("char[]")
_TEMPLATE_BYTES: int = lib.TEMPLATE_BYTES
_uncleared = ffi.new_allocator(should_clear_after_alloc=False)


def cut_vectors(
    parts: list[bytes | bytearray], skipped: list[int], tolerance: float
) -> tuple[list[bytes], list[memoryview]]:
    """The template and the vector of each search. Both are empty unless the vector is packed, and has length 1.

    A search has two `parts`: its body, after so many `skipped` bytes, and the vector that was sent apart, if any.
    `tolerance` is that of the squared length.
    """
    count, joined = len(skipped), b"".join(parts)
    if len(parts) != 2 * count:
        raise ValueError("each search has two parts")
    vectors, templates = _uncleared(_CHARACTERS, len(joined) + 1), _uncleared(_CHARACTERS, count * _TEMPLATE_BYTES)
    ends = ffi.new(NUMBERS, count + 1)
    size = lib.cut_vectors(joined, [*map(len, parts)], skipped, count, tolerance, vectors, ends + 1, templates)
    return ffi.unpack(templates, size).split(b"\0")[:count], pieces_of(ffi.buffer(vectors), ends)
