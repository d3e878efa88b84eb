"""A reply has a hit that it should not have."""

from tests.index.test_word_forms import finds
from tests.known_bugs.marks import known_bug


@known_bug("guessed_accents_add_false_hits")
def test_no_unlisted_word_is_found_by_a_guessed_accent():
    assert not finds("mano", "maniera", "italian")
