import pytest

from efface.base.row_keys import KEY_BYTES, pack_keys

KEY = "0123456789abcdef" * 2 + "00000000"


@pytest.mark.parametrize(
    "texts",
    [[KEY.upper()], [f" {KEY}"], [f"{KEY} {KEY}"], [f"{KEY} {KEY}", ""], [KEY[:20], KEY[20:] + KEY], ["é" * 40], [""]],
)
def test_text_that_is_not_exactly_a_key_is_no_records_and_shifts_no_other(texts):
    key = bytes.fromhex(KEY).ljust(KEY_BYTES, b"\0")
    assert pack_keys([KEY, *texts, KEY]) == key + b"\xff" * KEY_BYTES * len(texts) + key
