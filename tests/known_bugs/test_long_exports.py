"""The tenant changes while it is exported."""

import json
import threading

from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Client
from efface.client.worker import Worker
from tests.known_bugs.marks import known_bug
from tests.set_up import need


@known_bug("export_mixes_models")
def test_an_export_that_spans_a_change_of_model_fails_or_has_one_models_vectors(cluster, client, tenant, monkeypatch):
    scan_page, one_at_a_time, changes = Client.scan_page, threading.Lock(), []

    def change_after_the_first_page(*arguments, **options):
        with one_at_a_time:
            page = scan_page(*arguments, **options)
            if not changes:
                client.reembed(tenant, model=tenant)
                (worker := Worker(client, model=tenant)).embed(lambda texts: [[0, 1]] * len(texts))
                while client.get_tenant(tenant).reembedding:
                    worker.drain()
                changes.append(tenant)
            return page

    chunks = [{"text": "ticket", "vector": [1, 0]}]
    client.put_records(tenant, [{"id": f"r{n}", "subjects": ["ada"], "chunks": chunks} for n in range(100)])
    monkeypatch.setattr(Client, "scan_page", change_after_the_first_page)
    export = CliRunner().invoke(main, ["export", tenant, "--config", str(cluster.client_toml)], catch_exceptions=False)
    need(changes, "a change of model")
    vectors = {json.loads(line)["chunks"][0]["vector"] for line in export.stdout.splitlines()}
    assert export.exit_code or len(vectors) == 1
