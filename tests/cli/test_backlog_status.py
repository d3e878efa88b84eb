"""What `efface status` and the metrics say of waiting jobs."""

import uuid
from urllib.parse import quote

from efface.bench import meters
from efface.client import Artifact, Chunk, Parent, Record


async def test_status_and_metrics_show_a_recipes_backlog_and_whether_a_worker_asks(efface, client, cluster):
    tenant, recipe = uuid.uuid4().hex, f'a"\n\x1b}} {uuid.uuid4().hex[:8]}'
    client.put_records(tenant, [Record("r", ["ada"], [Chunk("text", [1.0, 0.0])])])
    client.put_artifacts(tenant, [Artifact(name, "summary", [Parent("r")], recipe) for name in "abc"])
    cluster.wait_healthy()

    def row():
        return next(line for line in efface("status").splitlines() if recipe[-8:] in line).split(recipe[-8:])[1].split()

    assert row()[0] == "3" and int(row()[1]) >= 1 and row()[2:] == ["s", "none"]
    readings = await meters.read(cluster.client_toml)
    for name in "efface_recipe_jobs_waiting", "efface_recipe_jobs_unserved":
        assert meters.total(readings, f'{name}{{recipe="{quote(recipe)}"}}') == 3
    assert len(client.lease_jobs([recipe], count=10)) == 3
    assert row()[3:] == ["taking", "them"]
    [found] = [one for one in efface("status", "--json")["backlogs"]["recipes"] if one["recipe"] == recipe]
    assert (found["waiting"], found["unserved"]) == (3, 0)
    assert [one.recipe for one in client.backlogs(tenant).recipes] == [recipe]
    client.erase(tenant, "ada").wait()
    assert not client.backlogs(tenant).recipes
