"""What waits at a primary, by recipe: how much, for how long, and whether a worker asks for it."""

from collections import Counter
from collections.abc import Iterable, Iterator
from urllib.parse import quote

from efface.api.schemas import RecipeBacklog
from efface.base.items import EMBED
from efface.base.tasks import now_s
from efface.engine.slice import Slice
from efface.shard.jobs.leases import Jobs

LABELS = 32  # the most recipes that a process reports as metrics, since users choose their names


def of_slices(jobs: Jobs, slices: Iterable[Slice]) -> Iterator[RecipeBacklog]:
    now = now_s()
    for slice_ in slices:
        if waiting := jobs.waiting(slice_):
            counts = Counter(waiting.by_key.values()) + Counter({EMBED: waiting.records})
            since_s = dict(sorted(jobs.queue.oldest(slice_.tenant), key=lambda each: -each[1]))
            for recipe, count in counts.items():
                unserved = 0 if jobs.workers.is_served(slice_.tenant, recipe) else count
                yield RecipeBacklog(recipe, count, round(now - since_s.get(recipe, now), 1), unserved)


def gauges(backlogs: list[RecipeBacklog]) -> dict[str, float]:
    found = {"efface_oldest_job_seconds": max((one.oldest_s for one in backlogs), default=0.0)}
    for one in sorted(backlogs, key=lambda one: -one.oldest_s)[:LABELS]:
        label = f'{{recipe="{quote(one.recipe)}"}}'
        found["efface_recipe_jobs_waiting" + label] = one.waiting
        found["efface_recipe_jobs_unserved" + label] = one.unserved
        found["efface_recipe_oldest_job_seconds" + label] = one.oldest_s
    return found
