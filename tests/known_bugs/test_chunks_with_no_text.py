"""Only their vectors and their order tell such chunks apart, and two models write them."""

import pytest

from tests.known_bugs.marks import known_bug
from tests.simulation.jobs.test_two_models import LARGER, OLD, begin, photos, photos_of, put, with_both
from tests.simulation.scripted import simulated


@known_bug("textless_vectors_cross")
@simulated(nodes=1)
async def test_no_vector_goes_to_another_chunk_if_the_two_models_write_different_changes(shop):
    await shop.store(photos(OLD, [0, 1]))
    await begin(shop, LARGER)
    await put(shop, LARGER, photos(LARGER, [1, 0]))
    await put(shop, OLD, photos(OLD, [1, 0, 2]))
    assert (await photos_of(shop, LARGER)).items() <= {1: 0, 0: 1}.items()


@known_bug("textless_vectors_dropped")
@pytest.mark.parametrize(("has_both", "edit"), [(True, [1, 0]), (False, [0, 1, 2])])
@simulated(nodes=1)
async def test_the_serving_model_keeps_its_vectors_if_the_next_one_moves_or_adds_chunks(shop, has_both, edit):
    if has_both:
        await with_both(shop, lambda model: photos(model, [0, 1]))
    else:
        await shop.store(photos(OLD, [0, 1]))
        await begin(shop, LARGER)
    await put(shop, LARGER, photos(LARGER, edit))
    assert await photos_of(shop, OLD) == {number: edit.index(number) for number in (0, 1)}
