"""Workers whose models are slow, fail or hang, against a real node with the default settings for jobs."""

import contextlib
import json
import logging
import threading
import time

import pytest
from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Artifact, Chunk, Client, HasErasedSubject, Parent, Record, Refused
from efface.client.worker import Content, Worker
from efface.node.local import LocalCluster


def eventually(attempt):
    while not (result := attempt()):
        time.sleep(0.05)
    return result


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    folder = tmp_path_factory.mktemp("workers")
    with LocalCluster(folder, nodes=1, shards=2, builtin_workers=False, workers=1, stores=1) as cluster:
        yield cluster


@pytest.fixture
def client(node):
    with Client(node.client_toml) as connected:
        yield connected


@pytest.fixture
def own(node, client, tenant):
    """A client that may do only this test's jobs."""
    with Client(node.client_toml, token=client.create_token("worker", tenant).token) as connected:
        yield connected


@pytest.fixture
def efface(node):
    def run(*arguments):
        environment = {"EFFACE_CONFIG": str(node.client_toml), "EFFACE_TOKEN": None}
        result = CliRunner().invoke(main, arguments, env=environment, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return json.loads(result.stdout) if "--json" in arguments else result.output

    return run


@contextlib.contextmanager
def running(worker):
    thread = threading.Thread(target=worker.run, args=[stop := threading.Event()])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def embedded(client, tenant):
    return {hit.text for hit in client.search(tenant, vector=[1, 1], k=100).hits}


def test_a_slow_model_keeps_its_leases(client, own, tenant):
    client.put_records(tenant, [Record(f"r{number}", ["u"], [Chunk("text")]) for number in range(16)])
    worker = Worker(own, lease_s=2)
    worker.embed(lambda texts: [time.sleep(0.2) or [1, 1] for _ in texts])
    assert worker.drain() == {"stored": 16}


def test_a_result_that_expires_is_logged(client, own, tenant, caplog):
    client.put_records(tenant, [Record("r", ["u"], [Chunk("old")])])
    worker = Worker(own)
    worker.embed(lambda _: client.put_records(tenant, [Record("r", ["u"], [Chunk("new")])]) and [[1, 1]])
    with caplog.at_level(logging.WARNING):
        assert worker.run_once() == {"expired": 1}
    assert "1 of 1 jobs expired" in caplog.text


@pytest.mark.parametrize("way", ["gives NaN", "hangs"])
def test_a_chunk_that_the_model_cannot_embed_is_set_aside_listed_and_queued_again(client, own, tenant, efface, way):
    worker, mended = Worker(own, lease_s=1, timeout_s=1), threading.Event()

    @worker.embed
    def embed(texts):
        if way == "hangs" and "bad" in texts:
            mended.wait()
        return [[1, 1 if text != "bad" or mended.is_set() else float("nan")] for text in texts]

    worker.recipe("digest")(lambda parents: " ".join(f"{parent.kind}:{parent.id}" for parent in parents))
    client.put_records(tenant, [Record("r2", ["u"], [Chunk("bad"), Chunk("sound")]), Record("r1", ["u"], [Chunk("a")])])
    client.put_artifacts(tenant, [Artifact("s", "summary", [Parent(record="r1"), Parent(record="r2")], "digest")])
    with running(worker):
        try:
            eventually(lambda: embedded(client, tenant) == {"a", "sound", "record:r1 record:r2"})
            [listed] = efface("jobs", "list", "--tenant", tenant, "--json")["inputs"]
            assert listed == {"tenant": tenant, "recipe": "embed", "record": "r2", "chunks": [0]}
            assert "0 waiting, 1 set aside" in efface("jobs", "list", "--tenant", tenant)
        finally:
            mended.set()
        assert efface("jobs", "retry", "--tenant", tenant, "--record", "r2", "--json") == {"queued": 1}
        eventually(lambda: "bad" in embedded(client, tenant))


def test_a_tenant_is_embedded_again_and_its_summaries_follow_an_edit(client, own, tenant, efface):
    client.put_tenant(tenant, shards=2)
    client.put_records(tenant, [Record(f"r{number}", ["u"], [Chunk("card 4111", [1, 0])]) for number in range(9)])
    client.put_artifacts(tenant, [Artifact("s", "summary", [Parent(record="r0")], "digest")])
    worker = Worker(own)
    worker.embed(lambda texts: [[0, 1]] * len(texts))
    worker.recipe("digest")(lambda parents: parents[0].text)
    assert worker.drain() == {"stored": 2}
    assert efface("reembed", tenant, "--dim=3", "--yes", "--json") == {"records": 9, "artifacts": 1, "next": None}
    worker.embed(lambda texts: [[0, 0, 1]] * len(texts))
    assert worker.drain() == {"stored": 10}
    assert [round(hit.score) for hit in client.search(tenant, vector=[0, 0, 1], k=20).hits] == [1] * 10
    client.put_records(tenant, [Record("r0", ["u"], [Chunk("card")])])
    client.condense(tenant)
    eventually(lambda: worker.drain() and client.get_artifact(tenant, "s").text == "card")


def test_the_client_raises_on_an_erased_subject_and_a_merge_erases(client, tenant):
    client.put_records(tenant, [Record("r", ["ann"], [Chunk("text")])])
    client.erase(tenant, "pia")
    with pytest.raises(HasErasedSubject) as raised:
        client.put_records(tenant, [Record("r", ["pia"]), Record("other", ["ann"])])
    assert (raised.value.ids, [result.status for result in raised.value.results][1]) == (["r"], "stored")
    [merged] = client.put_records(tenant, [Record("r", ["pia"], merge=True)])
    assert (merged.status, client.erasure(merged.erasure).target) == ("erased", "record")
    assert client.get_record(tenant, "r") is None


def test_a_result_that_cannot_be_sent_fails_its_own_job(client, own, tenant):
    class Markup(str):
        pass

    results = {"cut": "half an emoji \ud83d", "marked": Markup("marked"), "plain": "plain"}
    client.put_records(tenant, [Record(name, ["u"], [Chunk(name, [1, 1])]) for name in results])
    client.put_artifacts(tenant, [Artifact(name, "note", [Parent(record=name)], "note") for name in results])
    worker = Worker(own)
    worker.recipe("note")(lambda inputs: results[inputs[0].text])
    assert worker.run_once() == {"failed": 1, "stored": 2}
    assert [client.get_artifact(tenant, name).text for name in ("marked", "plain")] == ["marked", "plain"]


def test_a_tenant_gets_a_larger_model_in_place_and_keeps_its_erasures(client, own, tenant, efface):
    def export(vector):
        return [Record(name, [name], [Chunk("charged twice", vector)]) for name in ("ann", "bob")]

    client.put_records(tenant, [*export([1, 0]), Record("cy", ["cy"], [Chunk("late", [0, 1])])])
    client.erase(tenant, "ann")
    old, new = Worker(own), Worker(own, model="large")
    old.embed(lambda texts: [[1, 0]] * len(texts))
    new.embed(lambda texts: [[0, 0, 1]] * len(texts))
    assert efface("reembed", tenant, "--model", "large", "--dim", "3", "--yes", "--json")["records"] == 2
    results = client.put_records(tenant, export([0, 1, 0]), model="large")
    assert [result.status for result in results] == ["erased", "stored"]
    found = client.search(tenant, vector=[0, 1, 0], model="large")
    assert ([hit.record for hit in found.hits], found.partial, old.drain()) == (["bob"], True, {})
    eventually(lambda: new.drain() is not None and not client.get_tenant(tenant).reembedding)
    found = efface("search", tenant, "--vector", "[0,0,1]", "--model", "large", "--json")
    assert ([hit["record"] for hit in found["hits"]], found["partial"]) == (["cy", "bob"], False)


def test_the_old_model_serves_until_the_command_finishes_the_change(client, own, tenant, efface, tmp_path):
    def found(vector, model=None):
        reply = client.search(tenant, vector=vector, model=model)
        return [hit.record for hit in reply.hits], reply.partial

    client.put_records(
        tenant, [Record("bob", ["bob"], [Chunk("a", [1, 0])]), Record("cy", ["cy"], [Chunk("b", [0, 1])])]
    )
    new = Worker(own, model="large")
    new.embed(lambda texts: [[0, text == "a", text == "b"] for text in texts])
    assert client.reembed(tenant, model="other", keep_serving=True).records == 2
    assert efface("reembed", tenant, "--cancel", "--yes", "--json")["next_model"] is None
    shown = efface("reembed", tenant, "--model", "third", "--keep-serving")
    assert shown.splitlines()[1:] == ["The old model keeps serving until --finish."]
    client.cancel_reembed(tenant)
    assert efface("reembed", tenant, "--model", "large", "--dim", "3", "--keep-serving", "--json")["records"] == 2
    with pytest.raises(Refused, match="2 items lack"):
        client.finish_reembed(tenant, "large")
    row = {"id": "bob", "subjects": ["bob"], "chunks": [{"text": "a", "vector": [0, 1, 0]}]}
    (path := tmp_path / "new.jsonl").write_text(json.dumps(row))
    efface("import", tenant, str(path), "--model", "large")
    eventually(lambda: found([0, 1, 0], "large") == (["bob"], True))
    eventually(lambda: new.drain() is not None and found([0, 0, 1], "large") == (["cy", "bob"], False))
    assert (found([1, 0]), client.get_tenant(tenant).next_model.done) == ((["bob", "cy"], False), 2)
    info = efface("reembed", tenant, "--finish", "--model", "large", "--yes", "--json")
    assert (info["model"], info["dim"], found([0, 1, 0], "large")) == ("large", 3, (["bob", "cy"], False))
    with pytest.raises(Refused, match="model is `large`"):
        found([1, 0])


def post_builds(client, tenant, count):
    client.put_records(tenant, [Record(f"r{n}", ["u"], [Chunk(f"t{n}", [3, 4])]) for n in range(count + 1)])
    parents = [[Parent(record=f"r{n + 1}"), Parent(record="r0")] for n in range(count)]
    client.put_artifacts(tenant, [Artifact(f"a{n}", "note", parents[n], "own") for n in range(count)])


def test_quick_builds_are_handed_in_together(client, own, tenant, monkeypatch):
    post_builds(client, tenant, 8)
    monkeypatch.setattr("efface.client.worker.GATHER_S", 3600)
    worker, complete, calls = Worker(own), own.complete_jobs, []
    monkeypatch.setattr(own, "complete_jobs", lambda results: calls.append(results) or complete(results))
    worker.recipe("own")(lambda parents: " ".join(f"{one.text}:{one.vector[1]:.1f}" for one in parents))
    assert worker.run_once() == {"stored": len(calls[0])}
    assert client.get_artifact(tenant, "a0").text == "t1:0.8 t0:0.8"


def test_a_build_that_is_refused_fails_alone(client, own, tenant):
    post_builds(client, tenant, 3)
    worker = Worker(own)
    worker.recipe("own")(lambda parents: Content("text", [1, 2, 3] if parents[0].text == "t2" else [1, 2]))
    outcomes = worker.drain()
    assert (outcomes["stored"], set(outcomes)) == (2, {"stored", "failed"})


def test_a_result_does_not_wait_for_a_slow_build_after_it(client, own, tenant):
    post_builds(client, tenant, 2)
    worker = Worker(own, timeout_s=60)

    @worker.recipe("own")
    def build(parents):
        return "first" if parents[0].text == "t1" else eventually(lambda: client.get_artifact(tenant, "a0")).text

    assert worker.drain() == {"stored": 2}


def test_a_packed_lease_sends_a_shared_parent_once(client, own, tenant):
    post_builds(client, tenant, 3)
    [plain] = own.lease_jobs(["own"], count=1)
    assert plain.inputs[1].vector == pytest.approx([0.6, 0.8])
    first, second = own.lease_jobs(["own"], packed=True)
    assert (first.places, second.places) == ([0, 1], [2, 1])
    assert [(one.record, len(one.vector)) for one in second.inputs] == [("r3", 8), ("r0", 8)]
