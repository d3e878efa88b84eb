import ssl
import uuid

import pytest
from click.testing import CliRunner

from efface.bridge.fides import CALLBACK_PATH
from efface.cli.exits import Exit
from efface.cli.main import main
from efface.client import Artifact, Chunk, Record, Refused
from tests.bridge.parties import person, until


def new_id():
    return f"pri_{uuid.uuid4()}"


def test_access_and_erasure_over_tls(bridge, client, receiver):
    (tenant, address), request = person(client), new_id()
    client.put_records(tenant, [Record(f"M-{n}", ["user-one"], [Chunk("more")]) for n in range(250)])
    client.put_records(tenant, [Record("T-2", ["user-one", "user-two"], [Chunk("his secret")])])
    client.put_artifacts(tenant, [Artifact("A-1", "answer", text="soon", subjects=["user-one"])])
    bridge.start("fides", "--tls-cert", bridge.pem, tls=ssl.create_default_context(cafile=bridge.pem))
    assert bridge.call("GET", "/test").status == 200
    *rows, withheld = (access := bridge.fides("access", request, address)).body["rows"]
    assert sorted(row["text"] for row in rows) == [*250 * ["more"], "my parcel is late", "soon"]
    assert (withheld["kind"], withheld["text"][-3:]) == ("withheld", ": 1")
    assert b"his secret" not in access.raw

    states, answers = [], iter([307, 400])  # Fides gives 400 until its task has begun to wait
    receiver.answer = lambda: states.append(client.get_request(f"{request}-erasure").state) or next(answers, 200)
    assert bridge.fides("erasure", request, address, token="reply.token").status == 202
    assert client.get_record(tenant, "T-1") is None
    until(lambda: not bridge.unfinished())
    assert states == 3 * ["complete"]
    for call in receiver.calls:
        assert (call.path, call.headers["Authorization"]) == (CALLBACK_PATH, "Bearer reply.token")
        assert call.body == {"rows_masked": 252}
    assert [text for text in (address, "parcel", "user-one", "reply.token") if text.encode() in bridge.kept()] == []
    assert bridge.fides("erasure", request, "other@example.org").body["error"]["code"] == "request_differs"


def test_unmatched_and_ambiguous_requests_fail_until_an_officer_has_acted(bridge, client, receiver):
    (tenant, shared), late, absent, doubtful = person(client), new_id(), new_id(), new_id()
    client.put_aliases(tenant, "user-two", [shared], revision=1)
    address = f"{uuid.uuid4().hex}@example.org"
    bridge.start("fides")
    replies = [
        bridge.fides("erasure", late, address),
        bridge.fides("access", absent, "absent@example.org"),
        bridge.fides("erasure", doubtful, shared),
    ]
    assert [(each.status, each.body["error"]["code"]) for each in replies] == [
        (409, code) for code in ("unmatched", "unmatched", "ambiguous")
    ]
    assert list(bridge.unfinished().values()) == ["unmatched", "unmatched", "ambiguous"]
    bridge.command("confirm", f"{doubtful}-erasure", "--yes", code=Exit.FAILED)

    client.put_records(tenant, [Record(f"L-{n}", ["user-late"], [Chunk("late")]) for n in range(2)])
    client.put_aliases(tenant, "user-late", [address], revision=1)
    client.create_request(f"{doubtful}-erasure", "erasure", ["user-one"], tenants=[tenant])
    bridge.command("confirm", f"{absent}-access", "--yes")
    assert bridge.fides("access", absent, "absent@example.org").body == {"rows": []}
    for request, who in (late, address), (doubtful, shared), (absent, "absent@example.org"):
        assert bridge.fides("erasure", request, who, token=request).status == 202
    until(lambda: not bridge.unfinished())
    told = {call.headers["Authorization"].split()[1]: call.body["rows_masked"] for call in receiver.calls}
    assert told == {late: 2, doubtful: 1, absent: 0}


def test_strangers_and_bad_calls_change_nothing(bridge, client):
    (tenant, address), request = person(client), new_id()
    bridge.start("fides")
    good = {"privacy_request_id": request, "email": address}
    reply_to = {"reply-to": CALLBACK_PATH, "reply-to-token": "token"}
    twice = f'{{"privacy_request_id": "{request}", "email": "a@example.org", "email": "{address}"}}'.encode()
    for body, headers, status in [
        (good, {"Authorization": ""}, 401),
        (good, {"Authorization": "Bearer wröng"}, 401),
        (good, {"reply-to": f"{bridge.receiver_url}/other"}, 400),
        (good, {"reply-to-token": ""}, 400),
        (good | {"email": None}, {}, 400),
        (good | {"email": "user-one"}, {}, 400),
        (good | {"privacy_request_id": "a/b"}, {}, 400),
        (twice, {}, 400),
        (b"\xff", {}, 400),
        (b" " * 70_000, {}, 413),
    ]:
        assert bridge.call("POST", "/erasure", body, reply_to | headers).status == status, (body, headers)
    assert client.get_record(tenant, "T-1")
    assert not bridge.unfinished()
    with pytest.raises(Refused, match="no such request"):
        client.get_request(f"{request}-erasure")


def test_an_unsafe_start_is_refused(bridge):
    def refusal(tool, *more):
        result = CliRunner().invoke(main, [*bridge.arguments(tool), *more])
        assert result.exit_code == Exit.BAD_INPUT, result.output
        return result.output

    bridge.start("fides")
    assert "another bridge" in refusal("fides")
    assert "belongs to the bridge for fides" in refusal("opendsr")
    assert "--tls-cert" in refusal("fides", "--host", "0.0.0.0")
    bridge.kill()
    bridge.receiver_url = "http://fides.invalid"
    assert "must use https" in refusal("fides")
    (bridge.folder / "secret").write_text("short")
    assert "at least 32" in refusal("fides")


def test_a_uuid_that_holds_her_number_by_chance_is_filed_and_found_again(bridge, client, receiver):
    tenant, address = person(client, "4711")
    request = f"pri_{uuid.uuid4().hex[:7]}a-abcd-4711-abcd-{uuid.uuid4().hex[:12]}"
    bridge.start("fides")
    assert bridge.fides("erasure", "customer-4711", address).body["error"]["code"] == "bad_reference"
    assert [row["text"] for row in bridge.fides("access", request, address).body["rows"]] == ["my parcel is late"]
    assert bridge.fides("erasure", request, address).status == 202
    assert client.get_record(tenant, "T-1") is None
    until(lambda: not bridge.unfinished())
    bridge.kill()
    (bridge.state / "cases.db").unlink()  # as if it had died before it saved the case
    bridge.start("fides")
    assert bridge.fides("erasure", request, address).status == 202
    until(lambda: not bridge.unfinished())
    assert [call.body for call in receiver.calls] == [{"rows_masked": 1}] * 2
    assert client.get_request(f"{request}-erasure".translate(str.maketrans("0123456789", "ghijklmnop"))).records == 1
