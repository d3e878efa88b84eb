"""The client and the worker helper against real nodes."""

import logging
import signal
import time
import uuid

import numpy as np
import pytest

from efface.api import limits
from efface.client import Artifact, Chunk, Client, Parent, Record, Refused, Target, Unavailable, pack_vector
from efface.client.session import Session
from efface.client.worker import Content, Worker
from efface.node.local import LocalCluster


def eventually(attempt):
    while not (result := attempt()):
        time.sleep(0.05)
    return result


def test_a_bad_target_late_in_a_long_list_erases_nobody(cluster, connect, tenant):
    client = connect(cluster.client_toml)
    client.put_records(tenant, [Record("r", ["ada"])])
    with pytest.raises(Refused, match="several"):
        client.erase(tenant, "ada", *(f"p{at}" for at in range(limits.TARGETS)), "a@x.org, b@x.org")
    assert client.get_record(tenant, "r") and not client.count_erasures(tenant=tenant)


def test_from_writing_to_the_certificate(cluster, connect, tenant):
    client = connect(cluster.client_toml)
    vectors = np.eye(3)
    results = client.put_records(
        tenant,
        [
            Record("r0", ["ada"], [Chunk("red lamp", pack_vector(vectors[0]))], ["red lamp"], {"open": True}),
            {"id": "r1", "subjects": ["ben"], "chunks": [{"text": "red chair", "vector": vectors[1]}]},
            {"id": "r2", "subjects": ["ben"], "chunks": [{"text": "blue chair", "vector": [0, 0, 1]}]},
        ],
    )
    assert [result.status for result in results] == ["stored"] * 3
    assert client.get_tenant(tenant).dim == 3
    assert client.search(tenant, vector=vectors[1], k=1).hits[0].record == "r1"
    assert [hit.record for hit in client.search(tenant, "red", meta={"open": True}).hits] == ["r0"]
    assert [hit.record for hit in client.search(tenant, "red", subject="ben").hits] == ["r1"]
    assert [phrase.text for phrase in client.suggest(tenant, "red l").suggestions] == ["red lamp"]
    assert [reach.records for reach in client.preview(tenant, "ben", Target(record="r0"), "nobody")] == [2, 1, 0]
    assert sorted(client.lineage(tenant, subject="ben").records) == ["r1", "r2"]

    erasing = client.erase(tenant, "ada", Target(record="r2"), "ada", reference="CASE-1")
    assert client.get_record(tenant, "r0") is None
    assert [(erasure.id, erasure.state) for erasure in erasing.wait()] == [(name, "complete") for name in erasing.ids]
    assert client.certificate(erasing.ids[0])["erasure"] == erasing.ids[0]
    assert client.get_record(tenant, "r1").subjects == ["ben"]


@pytest.mark.parametrize("name", [".", "..", "a/b", "../x", "%2E", "a b+c?d#e&f", "é\n😀"])
def test_any_id_survives_in_paths_and_queries(cluster, connect, tenant, name):
    client = connect(cluster.client_toml)
    tenant = f"{name}/{tenant}"
    client.put_records(tenant, [Record(name, [name])])
    client.put_artifacts(tenant, [Artifact(name, "note", [Parent(record=name)], text="hello")])
    assert client.get_record(tenant, name).id == client.get_artifact(tenant, name).id == name
    assert client.lineage(tenant, subject=name).records == [name]


def test_many_erasures_are_awaited_paged_and_fed(cluster, connect, tenant):
    client = connect(cluster.client_toml)
    cursor = None
    for page in client.events():
        cursor = page.next
    erasing = client.erase(tenant, *(f"u{number}" for number in range(60)), allow_unknown_tenant=True)
    progress = []
    erasing.wait(progress=lambda *counts: progress.append(counts))
    assert progress[-1] == (60, 60)
    assert sorted(erasure.id for erasure in client.erasures(tenant=tenant, page_size=7)) == sorted(erasing.ids)
    assert client.count_erasures(tenant=tenant, state="complete") == 60
    events = [event for page in client.events(cursor) for event in page.events if event.tenant == tenant]
    assert sorted(event.erasure for event in events if event.state == "complete") == sorted(erasing.ids)


def test_a_token_does_only_what_its_role_allows(cluster, connect, tenant):
    admin = connect(cluster.client_toml)
    issued = admin.create_token("read", tenant)
    reader = connect(cluster.client_toml, token=issued.token)
    assert reader.search(tenant, "x").hits == []
    with pytest.raises(Refused) as forbidden:
        reader.erase(tenant, "ada")
    admin.revoke_token(issued.id)
    with pytest.raises(Refused) as revoked:
        reader.search(tenant, "x")
    assert (forbidden.value.status, revoked.value.status) == (403, 401)


def test_a_function_builds_and_rebuilds_an_artifact(cluster, tenant):
    recipe = uuid.uuid4().hex
    with Client(cluster.client_toml) as client:
        worker = Worker(client)

        @worker.recipe(recipe)
        def join(parents):
            return Content("+".join(sorted(parent.text for parent in parents)), sum(p.vector for p in parents))

        client.put_records(
            tenant, [Record("a", ["ada"], [Chunk("A", [1, 0])]), Record("b", ["ben"], [Chunk("B", [0, 1])])]
        )
        client.put_artifacts(tenant, [Artifact("s", "summary", [Parent(record="a"), Parent(record="b")], recipe)])
        assert eventually(worker.drain) == {"stored": 1}
        assert client.get_artifact(tenant, "s").text == "A+B"
        client.erase(tenant, "ada")
        assert eventually(worker.drain) == {"stored": 1}
        assert client.get_artifact(tenant, "s").text == "B"


def test_a_result_made_during_an_erasure_is_not_stored(cluster, tenant):
    recipe = uuid.uuid4().hex
    with Client(cluster.client_toml) as client:
        worker = Worker(client)

        @worker.recipe(recipe)
        def slow(parents):
            client.erase(tenant, "ada")
            return parents[0].text

        client.put_records(tenant, [Record("a", ["ada"], [Chunk("A", [1, 0])])])
        client.put_artifacts(tenant, [Artifact("s", "summary", [Parent(record="a")], recipe)])
        assert eventually(worker.run_once).keys() <= {"erased", "expired"}
        assert client.get_artifact(tenant, "s") is None


def test_embedding_over_tls_goes_on_past_a_failing_job_and_logs_no_content(tmp_path, caplog):
    secret = uuid.uuid4().hex
    with (
        LocalCluster(tmp_path, nodes=1, tls=True, builtin_workers=False, workers=1, stores=1) as alone,
        Client(alone.client_toml) as client,
    ):
        worker = Worker(client)

        @worker.embed
        def embed(texts):
            if secret in texts:
                raise ValueError(f"cannot embed {texts}")
            return [[len(text), 1] for text in texts]

        client.put_records("t", [Record("a", ["u"], [Chunk("x"), Chunk("x" * 9)]), Record("b", ["u"], [Chunk(secret)])])
        with caplog.at_level(logging.ERROR):
            assert eventually(worker.drain) == {"stored": 1, "failed": 1}
        assert [(hit.record, hit.chunk) for hit in client.search("t", vector=[9, 1]).hits] == [("a", 1), ("a", 0)]
        with Client(urls=alone.urls, token=alone.token) as doubter, pytest.raises(Unavailable, match="certificate"):
            doubter.cluster()
    assert "ValueError" in caplog.text
    assert secret not in caplog.text


def test_calls_go_on_while_a_node_is_frozen_or_dead(tmp_path, connect):
    with LocalCluster(tmp_path, shards=3, workers=1, stores=1, purge_interval_s=0.2) as nodes:
        nodes.wait_healthy()
        client = connect(nodes.client_toml)
        client.put_tenant("t", shards=3)

        def write_and_find(word):
            records = [Record(f"{word}{number}", [word], [Chunk(word, [1, number])]) for number in range(30)]
            assert {result.status for result in client.put_records("t", records)} == {"stored"}
            assert all(client.get_record("t", record.id) for record in records)

        write_and_find("calm")
        nodes.signal(0, signal.SIGSTOP)
        assert all(client.search("t", "calm").hits for _ in range(6))
        nodes.kill(0)
        write_and_find("storm")
        erasing = client.erase("t", "calm")
        assert client.search("t", "calm").hits == []
        with pytest.raises(TimeoutError, match="1 of 1 erasures are blocked but not complete"):
            erasing.wait(timeout_s=0.5)
        nodes.start(0)
        assert erasing.wait()[0].state == "complete"


def test_a_write_that_timed_out_on_a_frozen_node_does_not_undo_a_later_one(tmp_path, connect, monkeypatch):
    def record(text):
        return [Record("r", ["ada"], [Chunk(text, [1.0])])]

    with LocalCluster(tmp_path, workers=1, stores=1, shards=1) as cluster:
        frozen = connect(cluster.client_toml, urls=cluster.urls[2:], retry_s=0)
        with Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
            cluster.wait_healthy()
            client.put_records("t", record("first"))
            frozen.whoami()  # or the write would wait for the node's proof, and never be sent
            cluster.signal(2, signal.SIGSTOP)
            with monkeypatch.context() as patch, pytest.raises(Unavailable):
                patch.setitem(Session.call.__kwdefaults__, "patience_s", 0.5)
                frozen.put_records("t", record("given up"))
            [last] = client.put_records("t", record("last"))
            cluster.signal(2, signal.SIGCONT)
            eventually(lambda: "write_records" in cluster._get(2, "/metrics").decode())
            cluster.wait_healthy()
            assert client.get_record("t", "r").version == last.version


def test_a_search_by_subject_is_in_the_audit_trail(cluster, connect, tenant):
    def look_ups():
        return [one.detail for one in client.audit() if (one.action, one.tenant) == ("look_up", tenant)]

    client = connect(cluster.client_toml)
    client.put_records(tenant, [Record("r", ["ada"])])
    client.search(tenant, "text")
    client.search(tenant, "text", subject="ada")
    assert eventually(look_ups)[0].startswith("search: at least")
