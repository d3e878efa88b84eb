"""The client behind ordinary proxies."""

import pytest

from efface import Client
from efface.client import Artifact, Chunk, Parent, Record, Refused, Unavailable
from efface.node.ports import reserve_block
from tests.proxies import KINDS, proxy

AWKWARD = ["a/b", "..", ".", "a/../b", "../../x", "a//b/", "100%", "%2F", "a b+c", "?x=1&tenant=y#z", "-", "zo\u00eb\n"]


@pytest.fixture(params=KINDS)
def front(request, cluster, tmp_path):
    with proxy(request.param, cluster.urls[0], tmp_path) as running:
        yield running


def test_awkward_ids_arrive_as_sent_and_no_person_is_logged(front, cluster, connect, tenant):
    client, direct = connect(urls=[front.url], token=cluster.token), connect(cluster.client_toml)
    for name in AWKWARD:
        its = f"{name}/{tenant}/{name}"
        record, person, artifact = f"{name}/secret/{name}", f"secret{name}", f"secret {name}"
        client.put_tenant(its, dim=2)
        client.put_records(its, [Record(id, [person], [Chunk("words")], [person]) for id in (record, name)])
        client.put_artifacts(its, [Artifact(artifact, "note", [Parent(record=name)], text="words")])
        assert client.get_tenant(its).dim == 2
        assert [client.get_record(its, id).id for id in (record, name)] == [record, name]
        assert (client.get_record(its, "unknown"), client.get_artifact(its, artifact).id) == (None, artifact)
        assert [each.text for each in client.suggest(its, "secret").suggestions] == [person]
        assert client.lineage(its, subject=person).artifacts == [artifact]
        assert len(client.search(its, "words", subject=person).hits) == client.preview(its, person)[0].records == 2
        [erasure] = client.erase(its, person, reference=name).ids
        assert (direct.erasure(erasure).tenant, direct.get_record(its, name)) == (its, None)
        assert [each.id for each in client.erasures(tenant=its, reference=name)] == [erasure]
        assert (list(client.erasures(reference=person)), client.count_erasures(reference=person)) == ([], 0)
        for by_erasure_id in client.erasure, client.certificate, client.remains:
            with pytest.raises(Refused, match="no such erasure"):
                by_erasure_id(person)
    logged = front.log.read_text()
    assert "/lookup/record" in logged and "secret" not in logged


def test_a_batch_over_the_proxys_limit_goes_in_parts(front, cluster, connect, tenant):
    client = connect(urls=[front.url], token=cluster.token)
    records = [Record(f"r{n}", ["u"], [Chunk("word " * 12_000)]) for n in range(40)]
    assert [(each.id, each.status) for each in client.put_records(tenant, records)] == [
        (r.id, "stored") for r in records
    ]
    people = ["u", *(f"{n:0500}" for n in range(2500))]
    assert [reach.records for reach in client.preview(tenant, *people)] == [40] + [0] * 2500
    assert len(set(client.erase(tenant, *people).ids)) == len(people)
    assert client.get_record(tenant, "r39") is None


def test_one_item_over_the_limit_fails_with_the_cause(cluster, connect, tenant, tmp_path):
    with proxy("nginx", cluster.urls[0], tmp_path) as front, pytest.raises(Refused, match="a proxy refuses one item"):
        connect(urls=[front.url], token=cluster.token).put_records(
            tenant, [Record("r", ["u"], [Chunk("w" * 60_000)] * 60)]
        )


@pytest.mark.parametrize("kind", ["nginx", "haproxy"])
def test_a_proxy_with_no_node_behind_it_is_unavailable(kind, tmp_path):
    port, marker = reserve_block()
    with (
        marker,
        proxy(kind, f"http://127.0.0.1:{port}", tmp_path) as front,
        Client(urls=[front.url], token="t", retry_s=0) as client,
        pytest.raises(Unavailable),
    ):
        client.get_record("t", "r")


def test_a_path_that_the_proxy_has_rewritten_is_not_taken_for_a_missing_record(cluster, connect, tenant, tmp_path):
    with proxy("nginx", f"{cluster.urls[0]}/wrong/", tmp_path) as front:
        client = connect(urls=[front.url], token=cluster.token, retry_s=0)
        for call in (lambda: client.get_record(tenant, "r"), lambda: client.get_tenant(tenant)):
            with pytest.raises(Unavailable, match="no endpoint has this path"):
                call()


WRONG_RECORDS = {
    "no subject": {"id": "last", "subjects": []},
    "several people": Record("last", ["a@example.org, b@example.org"]),
    "another size of vector": Record("last", ["u"], [Chunk("word", [1, 2, 3])]),
}


@pytest.mark.parametrize("wrong", WRONG_RECORDS)
def test_a_batch_that_goes_in_parts_is_refused_whole(cluster, connect, tenant, tmp_path, wrong):
    records = [Record(f"r{n}", ["u"], [Chunk("word " * 12_000, None if n else [1, 2])]) for n in range(30)]
    with proxy("nginx", cluster.urls[0], tmp_path) as front:
        client = connect(urls=[front.url], token=cluster.token)
        with pytest.raises(Refused) as refused:
            client.put_records(tenant, [*records, WRONG_RECORDS[wrong]])
        assert (refused.value.status, client.get_tenant(tenant)) == (400, None)


def test_an_erasure_that_goes_in_parts_is_refused_whole(cluster, connect, tenant, tmp_path):
    with proxy("nginx", cluster.urls[0], tmp_path) as front:
        client = connect(urls=[front.url], token=cluster.token)
        client.put_records(tenant, [Record("r", ["u"])])
        with pytest.raises(Refused) as refused:
            client.erase(tenant, "u", *(f"{n:0500}" for n in range(2500)), "a@example.org, b@example.org")
        assert (refused.value.code, client.count_erasures(tenant=tenant)) == ("several_people", 0)
