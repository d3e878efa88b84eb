"""The bridge, or the client, reports more than was done."""

import socket
import uuid

import pytest

from efface.client import Chunk, Deferred, Record
from tests.bridge.parties import SECRET, person, until
from tests.bridge.test_fides import new_id
from tests.known_bugs.marks import known_bug
from tests.set_up import need


def ticket(name, subject):
    return Record(name, [subject], [Chunk("my parcel is late")])


def address_and_near():
    name = uuid.uuid4().hex
    return f"{name}@example.net", f"{name}+shop@example.net"


@known_bug("bridge_ambiguous_leaves_other_tenants")
def test_an_officers_choice_in_one_tenant_does_not_end_a_request_for_all(bridge, client, tenant):
    (shared_in, address), request = person(client), new_id()
    client.put_aliases(shared_in, "user-two", [address], revision=1)
    client.put_records(tenant, [ticket("T-1", address)])
    bridge.start("fides")
    need(bridge.fides("erasure", request, address).status == 409, "an ambiguous request")
    client.create_request(f"{request}-erasure", "erasure", ["user-one"], tenants=[shared_in])
    assert not (bridge.fides("erasure", request, address).status == 202 and client.get_record(tenant, "T-1"))


@known_bug("bridge_access_confirms_erasure")
def test_confirming_an_access_confirms_no_erasure(bridge, client, receiver, tenant):
    (address, near), request = address_and_near(), new_id()
    client.put_records(tenant, [ticket("T-1", address), ticket("T-2", near)])
    bridge.start("fides")
    need(bridge.fides("access", request, address).status == 409, "an access with a near id")
    bridge.command("confirm", f"{request}-access", "--yes")
    need(bridge.fides("access", request, address).status == 200, "the confirmed access")
    bridge.fides("erasure", request, address)
    until(lambda: receiver.calls or "near" in bridge.unfinished().values())
    assert not receiver.calls


@known_bug("bridge_unmatched_hides_near")
def test_an_officer_is_shown_the_near_ids_of_an_unmatched_request(bridge, client, tenant):
    (address, near), request = address_and_near(), new_id()
    client.put_records(tenant, [ticket("T-1", near)])
    bridge.start("fides")
    need(bridge.fides("erasure", request, address).status == 409, "an unmatched request")
    assert "near" in bridge.command("list")


@known_bug("bridge_logs_its_secret")
def test_a_malformed_call_leaves_no_secret_in_the_log(bridge):
    bridge.start("fides")
    with socket.create_connection(("127.0.0.1", bridge.port)) as link:
        link.sendall(f"GET /test HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {SECRET}\r\r\n\r\n".encode())
        need(b"400" in link.recv(15), "a refusal")
    assert SECRET not in bridge.log.read_text()


@known_bug("deferred_names_wrong_targets")
def test_a_deferral_of_a_near_id_still_reports_the_callers_own_targets(client, tenant):
    client.put_records(tenant, [ticket(f"T-{n}", who) for n, who in enumerate(["Ada", "ada", "Cy", "cy"])])
    for hold, who in ("LIT-1", "Cy"), ("LIT-2", "ada"):
        client.put_hold(tenant, hold, who)
    with pytest.raises(Deferred) as deferral:
        client.erase(tenant, "Ada", "Cy", near="include")
    assert [each.state == "held" for each in deferral.value.erasures] == [False, True]
