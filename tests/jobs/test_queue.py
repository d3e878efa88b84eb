"""The order in which jobs are handed out."""

from efface.shard.jobs.queue import TENANT_QUIET_S, JobQueue


async def test_a_backlog_of_one_recipe_or_tenant_keeps_no_other_waiting():
    queue = JobQueue(purging=lambda: False)
    for number in range(100):
        queue.add((b"busy", b"record %d" % number), "embed", hold=False)
    others = {(b"quiet", b"record"): "embed", (b"busy", b"summary"): "summary"}
    for job, recipe in others.items():
        queue.add(job, recipe, hold=False)
    assert others.keys() <= {queue.take(["embed", "summary"], None) for _ in range(3)}


async def test_a_worker_gets_only_its_own_recipes_and_tenant():
    queue = JobQueue(purging=lambda: False)
    for tenant in b"ours", b"theirs":
        for recipe in "embed", "summary":
            queue.add((tenant, recipe.encode()), recipe, hold=False)
    assert [queue.take(["summary"], b"ours") for _ in range(2)] == [(b"ours", b"summary"), None]


async def test_erasures_that_never_stop_hold_only_their_own_tenants_rebuilds_for_long(monkeypatch):
    queue, taken = JobQueue(purging=lambda: False), {}
    for second in range(200):
        monkeypatch.setattr("efface.shard.jobs.queue.now_s", lambda second=second: second)
        if not second:
            for tenant in b"busy", b"quiet":
                queue.add((tenant, b"summary"), "summary", hold=True)
        queue.note_erasure(b"busy")
        if job := queue.take(["summary"], None):
            taken[job[0]] = second
    assert taken == {b"quiet": TENANT_QUIET_S + 1, b"busy": 120}


async def test_a_long_purge_holds_the_rebuilds_of_a_quiet_tenant_too(monkeypatch):
    second, purged_at = 0, 2 * TENANT_QUIET_S
    monkeypatch.setattr("efface.shard.jobs.queue.now_s", lambda: second)
    queue = JobQueue(purging=lambda: second < purged_at)
    queue.add((b"quiet", b"summary"), "summary", hold=True)
    queue.note_erasure(b"quiet")
    while not queue.take(["summary"], None):
        second += 1
    assert second == purged_at
