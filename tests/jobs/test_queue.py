"""The order in which jobs are handed out."""

import gc
import tracemalloc

from efface.base.items import EMBED, Head, Item, Kind
from efface.engine.catalog import Catalog
from efface.shard.jobs.outcomes import Outcomes
from efface.shard.jobs.queue import JobQueue


def key_of(number):
    return number.to_bytes(16, "little")


def enter(catalog, numbers, job):
    for number in numbers:
        catalog.enter(Item(Head(key_of(number), Kind.RECORD, number, 1, number, b"", b"", 1, job), None))


def bytes_kept(action):
    tracemalloc.start()
    try:
        action()
        gc.collect()
        return tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()


async def test_a_backlog_of_one_recipe_or_tenant_keeps_no_other_waiting():
    queue, catalog = JobQueue(purging=lambda: False), Catalog()
    enter(catalog, range(1, 100), EMBED)
    queue.add_records(b"importing", catalog)
    for number in range(100):
        queue.add((b"busy", b"record %d" % number), "embed", hold=False)
    others = {(b"quiet", b"record"): "embed", (b"busy", b"summary"): "summary"}
    for job, recipe in others.items():
        queue.add(job, recipe, hold=False)
    assert others.keys() <= {queue.take(["embed", "summary"], None) for _ in range(4)}


async def test_a_worker_gets_only_its_own_recipes_and_tenant():
    queue = JobQueue(purging=lambda: False)
    for tenant in b"ours", b"theirs":
        for recipe in "embed", "summary":
            queue.add((tenant, recipe.encode()), recipe, hold=False)
    assert [queue.take(["summary"], b"ours") for _ in range(2)] == [(b"ours", b"summary"), None]


async def test_jobs_that_come_back_and_records_in_line_take_turns():
    queue, catalog = JobQueue(purging=lambda: False), Catalog()
    enter(catalog, range(1, 100), EMBED)
    queue.add_records(b"t", catalog)
    queue.add((b"t", b"again"), EMBED, hold=False)
    taken = []
    for _ in range(4):
        taken.append(queue.take([EMBED], None)[1])
        queue.put_off((b"t", b"again"), 0)
    assert taken == [key_of(1), b"again", key_of(2), b"again"]


async def test_a_waiting_record_takes_under_a_byte():
    queue, catalog, numbers = JobQueue(purging=lambda: False), Catalog(), range(1, 20_000)
    enter(catalog, numbers, "")
    assert bytes_kept(lambda: (enter(catalog, numbers, EMBED), queue.add_records(b"t", catalog))) < len(numbers)
    assert len(catalog.waiting) == len(numbers)
    assert catalog.heads[key_of(7)].job == catalog.waiting.get(key_of(7)) == EMBED


async def test_a_job_that_is_finished_long_before_its_lease_ends_leaves_a_few_bytes():
    queue, outcomes, count = JobQueue(purging=lambda: False), Outcomes(), 20_000

    def work():
        for number in range(count):
            queue.add(job := (b"t", key_of(number)), EMBED, hold=False)
            queue.put_off(job, 3600)
            if number:  # one stays leased, so that the timers are never all stale
                queue.remove(job)
            outcomes.note(number, "stored", number, 1e12)

    assert bytes_kept(work) < 24 * count
    assert outcomes.get(7) == ("stored", 7)


async def test_a_tenant_that_leaves_takes_all_its_jobs_and_no_others():
    queue, catalog = JobQueue(purging=lambda: False), Catalog()
    enter(catalog, range(1, 100), EMBED)
    queue.add_records(b"leaving", catalog)
    queue.add((b"leaving", b"held"), "summary", hold=True)
    queue.put_off(queue.take([EMBED], None), 1e-9)
    queue.add((b"staying", b"key"), EMBED, hold=False)
    queue.remove_tenant(b"leaving")
    assert [queue.take([EMBED, "summary"], None) for _ in range(2)] == [(b"staying", b"key"), None]
    assert len(queue) == 1


async def test_workers_that_alternate_each_go_through_all_their_recipes():
    queue = JobQueue(purging=lambda: False)
    for recipe in "abcd":
        for number in range(10):
            queue.add((b"t", b"%s%d" % (recipe.encode(), number)), recipe, hold=False)
    taken = [queue.take(recipes, None) for _ in range(2) for recipes in (["a", "b"], ["c", "d"])]
    assert {key for _, key in taken} == {b"a0", b"b0", b"c0", b"d0"}
