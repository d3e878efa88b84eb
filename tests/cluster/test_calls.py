"""Behaviour of the public calls that spans shards, jobs and the ledger."""

import os
import uuid
from collections import Counter

import pytest

from efface import Client
from efface.api.schemas import Target
from efface.node.local import LocalCluster
from tests.cluster.test_proof import eventually


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as connected:
        yield connected


@pytest.fixture
def tenant(client):
    name = uuid.uuid4().hex
    client.put_tenant(name, shards=4, dim=2)
    return name


def record(number, *subjects, **fields):
    chunks = [{"text": f"word{number} ticket", "vector": [1, number]}]
    return {"id": f"r{number}", "subjects": list(subjects) or [f"u{number}"], "chunks": chunks, **fields}


def test_condensing_takes_each_new_record_once(client, tenant):
    def summarised():
        hits = client.search(tenant, vector=[1, 0], kinds=["summary"], k=100).hits
        return Counter(word for hit in hits for word in hit.text.split())

    client.put_records(tenant, map(record, range(1000)))
    assert client.condense(tenant) == 8
    eventually(lambda: summarised() == Counter(f"word{n}" for n in range(1000)))
    assert client.condense(tenant) == 0
    client.put_records(tenant, [record(1000)])
    assert client.condense(tenant) == 1
    client.erase(tenant, "u7").wait()
    eventually(lambda: summarised() == Counter(f"word{n}" for n in range(1001) if n != 7))


def test_a_subject_added_later_reaches_summaries_on_another_shard(client, tenant):
    client.put_records(tenant, map(record, range(16)))
    summaries = [{"id": f"s{n}", "kind": "summary", "parents": [{"record": f"r{n}"}], "text": "x"} for n in range(16)]
    client.put_artifacts(tenant, summaries)
    client.put_records(tenant, [record(n, "added") for n in range(15)])
    [reach] = client.preview(tenant, "added")
    assert (reach.records, reach.artifacts, reach.other_subjects) == (15, 15, 15)
    erasing = client.erase(tenant, "added")
    assert [hit.artifact for hit in client.search(tenant, "x", k=100).hits] == ["s15"]
    erasing.wait()
    removed = client.certificate(erasing.ids[0])["removed"]
    assert (removed["records"], removed["chunks"], removed["summaries_removed"]) == (45, 45, 45)


def test_suggestions_are_counted_over_all_shards(client, tenant):
    """The best phrase overall is far from the best on any one shard."""
    records = [record(n, suggest=[f"p{n}-{m}" for m in range(30)] + ["pz"] * (n < 8)) for n in range(40)]
    client.put_records(tenant, records)
    assert [(each.text, each.count) for each in client.suggest(tenant, "P", k=1).suggestions] == [("pz", 8)]


def test_the_best_suggestion_is_found_under_many_that_each_shard_ranks_higher(client, tenant):
    records = [record(3 * g + n, suggest=[f"p{g}-{m}" for m in range(200)]) for g in range(40) for n in range(3)]
    client.put_records(tenant, records + [record(1000 + n, suggest=["pz"]) for n in range(4)])
    reply = client.suggest(tenant, "p", k=1)
    assert ([(each.text, each.count) for each in reply.suggestions], reply.partial) == ([("pz", 4)], False)


def test_writing_a_record_again_after_its_embedding_changes_nothing(client, tenant):
    draft = {"id": "r", "subjects": ["u"], "chunks": [{"text": "refund"}]}
    [first] = client.put_records(tenant, [draft])
    eventually(lambda: client.search(tenant, vector=[1, 1]).hits)
    assert client.put_records(tenant, [draft]) == [first]
    assert client.search(tenant, vector=[1, 2]).hits


def test_an_erased_id_stays_erased_after_its_purge(client, tenant):
    client.put_records(tenant, [record(1, "ada")])
    client.erase(tenant, "ada").wait()
    assert client.put_records(tenant, [record(1, "ben")])[0].status == "erased"
    assert client.preview(tenant, "ada", Target(record="r2"))[0].erased


def test_a_repeated_job_result_is_stored_only_while_it_stands(client, tenant):
    client.put_records(tenant, [record(1), record(2)])
    parents = [{"record": "r1"}, {"record": "r2"}]
    client.put_artifacts(tenant, [{"id": "s", "kind": "summary", "parents": parents, "recipe": tenant}])
    [job] = eventually(lambda: client.lease_jobs([tenant]))
    result = {"token": job.token, "outputs": [{"text": "both"}]}
    assert client.complete_jobs([result]) == client.complete_jobs([result]) == ["stored"]
    client.erase(tenant, "u1")
    assert client.complete_jobs([result]) == ["erased"]


@pytest.mark.parametrize("name", ["log.db", "ledger.db"])
def test_a_database_cut_short_is_fetched_again(tmp_path, name):
    with LocalCluster(tmp_path, shards=1, workers=1, stores=1) as cluster:
        with Client(cluster.client_toml) as client:
            client.put_records("t", [record(1), record(2)])
            erasing = client.erase("t", "u1")
            erasing.wait()
        cluster.stop(1)
        path = cluster.data(1) / "control" / name
        os.truncate(path, path.stat().st_size - 253)
        cluster.start(1)
        cluster.wait_healthy()
        assert "a control database is corrupt" in cluster.log_path(1).read_text()
        with Client(cluster.client_toml, urls=[cluster.urls[1]]) as client:
            assert client.erasure(erasing.ids[0]).state == "complete"
            assert [hit.record for hit in client.search("t", "ticket").hits] == ["r2"]


def test_one_node_alone_does_the_whole_job_and_survives_a_kill(tmp_path):
    with LocalCluster(tmp_path, 1, workers=1, stores=1) as cluster, Client(cluster.client_toml) as client:
        client.put_records("t", [record(1), record(2)])
        erasing = client.erase("t", "u1")
        cluster.kill(0)
        cluster.start(0)
        erasing.wait()
        assert [hit.record for hit in client.search("t", "ticket").hits] == ["r2"]
