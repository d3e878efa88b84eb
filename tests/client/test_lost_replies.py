"""A call whose reply is lost takes effect once, and is reported as what it was."""

import http.client
import json
from contextlib import closing

import numpy as np
import pytest

from efface import Client
from efface.client import Artifact, Chunk, NotRedacted, Parent, PartlyRefused, Record, Refused, Unavailable
from efface.client.worker import Content, Worker
from efface.node.local import LocalCluster
from tests.set_up import need


@pytest.fixture(scope="module")
def real(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("lost"), nodes=1, builtin_workers=False, workers=1, stores=1) as cluster:
        yield cluster


@pytest.fixture
def direct(real):
    with Client(real.client_toml) as client:
        yield client


@pytest.fixture
def lossy(real, node, connect):
    losses = []

    def start(loses, meanwhile=lambda: None, arrives=True, token=real.token, connect=connect):
        """A client that gets no reply to the first request of which `loses(request, reply)` holds."""
        losses.append(lost := [])

        def forward(request):
            with closing(http.client.HTTPConnection(real.urls[0].removeprefix("http://"))) as connection:
                body = None if request.body is None else json.dumps(request.body)
                connection.request(request.method, request.path, body, {"authorization": f"Bearer {token}"})
                return (reply := connection.getresponse()).status, json.loads(reply.read())

        def answer(request):
            reply = forward(request) if arrives or lost or not loses(request, None) else None
            if lost or not loses(request, reply):
                return reply
            lost.append(request)
            meanwhile()
            return b""

        client = connect(urls=[node(answer, token).url], token=token)
        client.whoami()  # so that the connection which breaks is a kept one
        return client

    yield start
    need(all(losses), "each client to lose a reply")


def is_stored(_, reply):
    return "'stored'" in str(reply)


def is_change(request, _):
    return request.method != "GET"


class Records:
    def __init__(self, tenant):
        self.tenant = tenant

    def put(self, client, text):
        return client.put_records(self.tenant, [Record("x", ["ada"], [Chunk(text)])])[0]

    def delete(self, client):
        return client.put_records(self.tenant, [Record("x", deleted=True)])[0]

    def text(self, client):
        return client.get_record(self.tenant, "x").chunks[0].text


class Artifacts(Records):
    def put(self, client, text):
        return client.put_artifacts(self.tenant, [Artifact("x", "note", [Parent(record="parent")], text=text)])[0]

    def delete(self, client):
        return client.put_artifacts(self.tenant, [{"id": "x", "deleted": True}])[0]

    def text(self, client):
        return client.get_artifact(self.tenant, "x").text


@pytest.fixture(params=[Records, Artifacts])
def item(request, direct, tenant):
    direct.put_records(tenant, [Record("parent", ["ada"])])
    return request.param(tenant)


@pytest.mark.parametrize("earlier", [0, 12], ids=["new", "an update"])
@pytest.mark.parametrize("later", [1, 12])
def test_a_write_that_was_stored_does_not_come_back_over_later_ones(lossy, direct, item, earlier, later):
    for number in range(earlier):
        item.put(direct, f"earlier {number}")
    client = lossy(is_stored, lambda: [item.put(direct, f"later {number}") for number in range(later, 0, -1)])
    with pytest.raises(Unavailable, match="written again since"):
        item.put(client, "mine")
    assert item.text(direct) == "later 1"


@pytest.mark.parametrize("earlier", [0, 12], ids=["new", "an update"])
@pytest.mark.parametrize("arrives", [True, False], ids=["the reply is lost", "the request is lost"])
def test_a_write_that_nobody_disturbs_is_stored_once(lossy, direct, item, earlier, arrives):
    versions = [item.put(direct, f"earlier {number}").version for number in range(earlier)]
    result = item.put(lossy(is_stored if arrives else is_change, arrives=arrives), "mine")
    assert (result.status, item.text(direct)) == ("stored", "mine")
    assert not versions or result.version == versions[-1] + 1


@pytest.mark.parametrize("has_token", [False, True], ids=["a new client", "one that has written"])
@pytest.mark.parametrize("deletes", [False, True], ids=["a post", "a deletion"])
@pytest.mark.parametrize("later", [1, 12])
def test_a_write_that_was_stored_does_not_come_back_over_an_ids_next_life(
    lossy, direct, item, has_token, deletes, later
):
    def delete_and_post():
        item.delete(direct)
        for number in range(later, 0, -1):
            item.put(direct, f"later {number}")

    if deletes:
        item.put(direct, "earlier")
    client = lossy(lambda request, reply: is_stored(request, reply) and "'x'" in str(reply), delete_and_post)
    if has_token:
        client.put_records(item.tenant, [Record("other", ["ada"])])
    with pytest.raises(Unavailable, match="written again since"):
        item.delete(client) if deletes else item.put(client, "mine")
    assert item.text(direct) == "later 1"


def test_a_post_that_an_erasure_has_taken_is_not_judged_again_after_the_next_post(lossy, direct, tenant):
    def post(client, parent, text):
        return client.put_artifacts(tenant, [Artifact("x", "note", [Parent(record=parent)], text=text)])

    direct.put_records(tenant, [Record("hers", ["ada"]), Record("his", ["ben"])])
    client = lossy(is_stored, lambda: [direct.erase(tenant, "ada").wait(60), post(direct, "his", "later")])
    with pytest.raises(Unavailable, match="written again since"):
        post(client, "hers", "mine")


def redact(client, tenant, revision):
    return client.put_records(tenant, [Record("x", ["ada"], [Chunk("[removed]")], revision=revision, redact=True)])


@pytest.mark.parametrize("redactions", [1, 2])
def test_a_write_that_was_stored_and_then_redacted_is_not_called_stale(lossy, direct, tenant, redactions):
    client = lossy(is_stored, lambda: [redact(direct, tenant, 2 + number) for number in range(redactions)])
    with pytest.raises(Unavailable, match="written again since"):
        client.put_records(tenant, [Record("x", ["ada"], [Chunk("hunter2")], revision=1)])


def test_a_write_that_never_arrived_is_stored_after_a_redaction(lossy, direct, tenant):
    Records(tenant).put(direct, "hunter2")
    client = lossy(is_change, lambda: redact(direct, tenant, 2), arrives=False)
    assert client.put_records(tenant, [Record("x", ["ada"], [Chunk("mine")], revision=3)])[0].status == "stored"


@pytest.mark.parametrize(
    "change",
    [
        {"chunks": [{"text": "mine"}]},
        {"deleted": True},
        {"patch": True, "meta": {"n": 1}},
        {"revision": 2, "redact": True},
    ],
    ids=["an update", "a deletion", "a patch", "a redaction"],
)
def test_a_conditional_write_does_not_conflict_with_its_own_try(lossy, direct, tenant, change):
    write = {"id": "x", "subjects": ["ada"], "if_version": Records(tenant).put(direct, "old").version, **change}
    assert lossy(is_stored).put_records(tenant, [write])[0].status == "stored"
    assert direct.put_records(tenant, [write])[0].status == "conflict"


def test_a_conditional_write_is_not_given_the_version_of_anothers_change(lossy, direct, tenant):
    def patch(client, **fields):
        return client.put_records(tenant, [{"id": "x", "patch": True, **fields}])

    version = Records(tenant).put(direct, "old").version
    with pytest.raises(Unavailable, match="written again since"):
        patch(lossy(is_stored, lambda: patch(direct, meta={"b": 1})), meta={"a": 1}, if_version=version)


def test_of_two_equal_conditional_writes_of_one_client_only_one_is_stored(lossy, tenant):
    def increment():
        results.extend(client.put_records(tenant, [Record("x", ["ada"], [Chunk("2")], if_version=version)]))

    results = []
    with lossy(lambda request, _: "if_version" in str(request.body), increment, False, connect=Client) as client:
        version = Records(tenant).put(client, "1").version
        increment()
    assert [result.status for result in results] == ["stored", "conflict"]


def test_a_write_that_was_stored_before_a_change_of_model_is_not_said_to_have_changed_nothing(lossy, direct, tenant):
    direct.put_records(tenant, [Record("x", ["ada"], [Chunk("old", [1, 0])])])
    client = lossy(is_stored, lambda: direct.reembed(tenant, model="larger", dim=3))
    with pytest.raises(PartlyRefused, match="may have taken effect") as refusal:
        client.put_records(tenant, [Record("x", ["ada"], [Chunk("new", [1, 0])])])
    assert (refusal.value.code, Records(tenant).text(direct)) == ("wrong_model", "new")


def test_a_late_redaction_does_not_hide_another_record_that_was_not_written(direct, tenant):
    direct.put_records(tenant, [Record("x", ["ada"], revision=5), Record("y", ["ben"]), Record("z", ["eve"])])
    direct.erase(tenant, "eve")
    writes = [Record("x", ["ada"], revision=4, redact=True), Record("y", ["ben", "eve"]), Record("new", ["ben"])]
    with pytest.raises(NotRedacted, match="would gain an erased person") as refusal:
        direct.put_records(tenant, writes)
    assert refusal.value.ids == ["x", "y"]


def test_a_malformed_write_has_changed_nothing_however_often_it_was_tried(lossy, tenant):
    with pytest.raises(Refused) as refusal:
        lossy(is_change).put_records(tenant, [{"id": "x", "subjects": 7}])
    assert type(refusal.value) is Refused


def test_a_write_that_never_arrived_is_stored_after_anothers(lossy, direct, item):
    assert item.put(lossy(is_change, lambda: item.put(direct, "another's"), arrives=False), "mine").status == "stored"
    assert item.text(direct) == "mine"


def test_an_update_needs_no_time_for_retries(real, connect, direct, item):
    item.put(direct, "old")
    assert item.put(connect(real.client_toml, retry_s=0), "new").status == "stored"


@pytest.mark.parametrize("is_limited", [False, True], ids=["an admin", "a tenant's admin"])
def test_a_revocation_is_confirmed_only_if_the_token_was_there(lossy, real, direct, tenant, is_limited):
    token = direct.create_token("admin", tenant).token if is_limited else real.token
    doomed = direct.create_token("read", tenant).id
    with pytest.raises(Refused, match="token"):
        lossy(is_change, token=token).revoke_token(doomed + "0")
    lossy(is_change, token=token).revoke_token(doomed)
    assert doomed not in [grant.id for grant in direct.tokens()]


def test_a_deletion_is_confirmed_only_if_the_snapshot_was_there(lossy, direct):
    doomed = direct.create_snapshot().id
    with pytest.raises(Refused, match="snapshot"):
        lossy(is_change).delete_snapshot(doomed + "0")
    lossy(is_change).delete_snapshot(doomed)
    assert doomed not in [snapshot.id for snapshot in direct.snapshots()]


def test_a_token_that_has_revoked_itself_is_not_told_that_nothing_changed(lossy, direct):
    own = direct.create_token("admin")
    with pytest.raises(Unavailable, match="may have taken effect"):
        lossy(is_change, token=own.token).revoke_token(own.id)


def test_a_change_of_settings_does_not_come_back_over_a_later_one(lossy, direct):
    assert lossy(is_change).put_settings({"snapshot_keep": "4"})["snapshot_keep"] == 4
    with pytest.raises(Unavailable, match="another caller has changed"):
        lossy(is_change, lambda: direct.put_settings({"snapshot_keep": 6})).put_settings({"snapshot_keep": 5})
    assert direct.settings()["snapshot_keep"] == 6


def test_a_change_of_settings_does_not_come_back_after_it_was_set_back(lossy, direct):
    before = {"audit_pause_s": direct.settings()["audit_pause_s"]}
    with pytest.raises(Unavailable, match="another caller has changed"):
        lossy(is_change, lambda: direct.put_settings(before)).put_settings({"audit_pause_s": 77})
    assert direct.settings().items() >= before.items()


def test_a_new_client_may_send_an_items_first_content_again(lossy, real, connect, direct, tenant):
    item = Records(tenant)
    item.put(connect(real.client_toml), "first")
    item.put(direct, "edited")
    assert (item.put(lossy(is_change), "first").status, item.text(direct)) == ("stored", "first")


def test_a_request_for_a_build_is_stored_though_its_parent_is_edited_meanwhile(lossy, direct, tenant):
    def build_and_edit():
        worker = Worker(direct)
        worker.recipe(tenant)(lambda _: Content("built", np.ones(2)))
        assert worker.drain() == {"stored": 1}
        Records(tenant).put(direct, "edited")

    direct.put_records(tenant, [Record("x", ["ada"], [Chunk("first", [1, 0])])])
    post = Artifact("a", "note", [Parent(record="x")], tenant)
    assert lossy(is_stored, build_and_edit).put_artifacts(tenant, [post])[0].status == "stored"
    assert (Records(tenant).text(direct), direct.get_artifact(tenant, "a").text) == ("edited", "built")
