import numpy as np

from efface.items import Chunk
from efface.jobs.recipes import as_input, cut_to_fit, embed, summarise


def vector(*values):
    return np.array(values, "<f4").tobytes()


def test_a_summary_weighs_each_record_equally_and_repeats_no_word():
    long = [Chunk("alpha one", vector(1, 0))] * 3
    made = summarise([long, [Chunk("beta two", vector(0, 1))], [Chunk("")]], [Chunk("alpha gamma")])
    assert made.text == "alpha beta gamma"
    assert np.allclose(np.frombuffer(made.vector, "<f4"), [0.5**0.5] * 2)


def test_opposite_vectors_give_a_summary_with_no_vector():
    assert summarise([[Chunk("a", vector(1, 0))], [Chunk("b", vector(-1, 0))]], []).vector is None


def test_a_summary_is_cut_between_characters():
    made = summarise([], [Chunk(" ".join(f"é{n}" for n in range(5000)))])
    assert 7998 <= len(made.text.encode()) <= 8000


def test_embedding_is_a_unit_vector_even_of_no_words():
    for text in ("", "refund late", "Refund LATE"):
        assert np.isclose(np.linalg.norm(np.frombuffer(embed(text, 8), "<f4")), 1)
    assert embed("refund late", 8) == embed("LATE refund", 8)


def test_a_record_as_an_input():
    assert as_input([Chunk("a", vector(1, 0)), Chunk("b", vector(0, 1))]) == Chunk("a\nb", vector(0.5, 0.5))


def test_only_the_longest_inputs_are_cut():
    inputs = [Chunk("a" * 10), Chunk("é" * 500, vector(1)), Chunk("c" * 900)]
    assert cut_to_fit(inputs, 1910) is inputs
    assert cut_to_fit(inputs, 112) == [inputs[0], Chunk("é" * 25, vector(1)), Chunk("c" * 51)]
