from itertools import count

import numpy as np

from efface.base.items import Body, Chunk
from efface.shard.jobs.calls import Form, Input
from efface.shard.jobs.recipes import as_inputs, embed, fair_share, summarise, whole_inputs


def vector(*values):
    return np.array(values, "<f4").tobytes()


def inputs_of(items, label, form):
    return as_inputs(whole_inputs([Body("", label, list(chunks), b"") for chunks in items], count(7)), form)


def summary_of(records, artifacts):
    return summarise(inputs_of(records, "chunk", Form(None)) + inputs_of(zip(artifacts), "summary", Form(None)))


def test_a_summary_weighs_each_record_equally_and_repeats_no_word():
    long = [Chunk("alpha one", vector(1, 0))] * 3
    made = summary_of([long, [Chunk("beta two", vector(0, 1))], [Chunk("")]], [Chunk("alpha gamma")])
    assert made.text == "alpha beta gamma"
    assert np.allclose(np.frombuffer(made.vector, "<f4"), [0.5**0.5] * 2)


def test_opposite_vectors_give_a_summary_with_no_vector():
    assert summary_of([[Chunk("a", vector(1, 0))], [Chunk("b", vector(-1, 0))]], []).vector is None


def test_a_summary_is_cut_between_characters():
    made = summary_of([], [Chunk(" ".join(f"é{n}" for n in range(5000)))])
    assert 7998 <= len(made.text.encode()) <= 8000


def test_embedding_is_a_unit_vector_even_of_no_words():
    for text in ("", "refund late", "Refund LATE"):
        assert np.isclose(np.linalg.norm(np.frombuffer(embed(text, 8), "<f4")), 1)
    assert embed("refund late", 8) == embed("LATE refund", 8)


def test_records_as_inputs():
    records = [[Chunk("a", vector(1, 0)), Chunk("b", vector(0, 1))], [], [Chunk("é" * 9, vector(0, 1)), Chunk("d")]]
    expected = [Input(7, "a\nb", vector(0.5, 0.5), 3), Input(8, "", None, 0), Input(9, "éé", vector(0, 1), 20)]
    assert inputs_of(records, "", Form(5)) == expected


def test_only_the_longest_inputs_are_cut():
    assert fair_share([10, 1000, 900], 1910) is None
    assert fair_share([10, 1000, 900], 112) == 51
