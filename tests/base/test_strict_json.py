from efface.base.strict_json import repeated_key


def test_a_repeated_key_is_found_at_any_depth_and_however_it_is_escaped() -> None:
    assert repeated_key(b'{"targets": [{"subject": "p1", "s\\u0075bject": "p2"}]}') == "subject"
    assert repeated_key('{"": 1, "": 1}') == ""


def test_one_key_in_two_objects_or_in_text_is_no_repeat() -> None:
    assert repeated_key(b'[{"a": {"a": 1.5}}, {"a": "\\"a\\": 1, \\"a\\": 2"}]') is None
