import uuid
from base64 import b64decode
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa

from tests.bridge.parties import person, until, write_certificate

STRANGER = {"Authorization": ""}


def new_id():
    return str(uuid.uuid4())


def public_key(bridge):
    url = bridge.call("GET", "/v2/discovery", headers=STRANGER).body["processor_certificate"]
    pem = bridge.call("GET", urlsplit(url).path, headers=STRANGER).raw
    assert b"PRIVATE" not in pem
    return x509.load_pem_x509_certificate(pem).public_key()


def test_access_and_erasure_are_signed_at_each_step(bridge, client, receiver):
    (tenant, address), access, erasure = person(client), new_id(), new_id()
    write_certificate(bridge.pem, rsa.generate_private_key(65537, 2048))
    bridge.start("opendsr")
    assert bridge.opendsr("portability", access, address).status == 201
    status = bridge.call("GET", f"/v1/opengdpr_requests/{access}")
    results = urlsplit(status.body["results_url"]).path
    assert bridge.call("GET", results, headers=STRANGER).status == 401
    assert [row["text"] for row in bridge.call("GET", results).body["rows"]] == ["my parcel is late"]
    assert bridge.opendsr("erasure", access, address).body["error"]["errors"][0]["reason"] == "request_differs"

    receipt = bridge.opendsr("erasure", erasure, address)
    assert client.get_record(tenant, "T-1") is None
    assert b64decode(receipt.body["encoded_request"]) == receipt.sent
    assert {"controller_id", "expected_completion_time", "received_time", "subject_request_id"} < receipt.body.keys()
    assert bridge.call("DELETE", f"/v2/requests/{erasure}").status == 400
    until(lambda: not bridge.unfinished())
    last = [call for call in receiver.calls if call.body["subject_request_id"] == erasure][-1]
    assert (last.path, last.body["status_callback_url"]) == ("/dsr?n=1", f"{receiver.url}/dsr?n=1")
    assert (last.body["request_status"], last.body["results_count"]) == ("completed", 1)
    assert client.get_request(erasure).state == "complete"
    assert bridge.call("GET", results).body == {"rows": []}
    assert address.encode() not in bridge.kept()

    key, scheme = public_key(bridge), (padding.PKCS1v15(), hashes.SHA256())
    for message in status, receipt, *receiver.calls:
        for name in "OpenDSR", "OpenGDPR":
            assert message.headers[f"X-{name}-Processor-Domain"] == "localhost"
            key.verify(b64decode(message.headers[f"X-{name}-Signature"]), message.raw, *scheme)
    unsigned = receipt.raw.partition(b',"processor_signature"')[0] + b"}"
    key.verify(b64decode(receipt.body["processor_signature"]), unsigned, *scheme)


def test_an_unmatched_request_stays_pending_and_can_be_cancelled(bridge, client, receiver):
    request, address = new_id(), f"{uuid.uuid4().hex}@example.org"
    bridge.start("opendsr")
    assert bridge.opendsr("erasure", request, address).status == 201
    until(lambda: receiver.calls)
    assert bridge.unfinished() == {request: "unmatched"}
    cancelled = bridge.call("DELETE", f"/v2/requests/{request}")
    assert cancelled.status == 202
    signature = b64decode(cancelled.headers["X-OpenDSR-Signature"])
    public_key(bridge).verify(signature, cancelled.raw, ec.ECDSA(hashes.SHA256()))
    until(lambda: not bridge.unfinished())
    assert [call.body["request_status"] for call in receiver.calls] == ["pending", "cancelled"]
    tenant, _ = person(client)
    client.put_aliases(tenant, "user-one", [address], revision=2)
    bridge.opendsr("erasure", request, address)
    assert client.get_record(tenant, "T-1")


def test_bad_requests_change_nothing(bridge, client, receiver):
    (tenant, address), request = person(client), new_id()
    customer = {"identity_type": "controller_customer_id", "identity_value": "user-one", "identity_format": "raw"}
    hashed = {"identity_type": "email", "identity_value": "ab" * 32, "identity_format": "sha256"}
    others = "/dsr/../admin", "/dsr2", "/dsr#x", "/dsr?a\r\nb", "", "@localhost/dsr"
    bridge.start("opendsr")
    for changes in [
        *({"status_callback_urls": [receiver.url + rest]} for rest in others),
        *({"subject_identities": identities} for identities in ([], [customer], [hashed])),
        {"subject_request_id": request.upper()},
        {"subject_request_type": "objection"},
        {"submitted_time": "yesterday"},
    ]:
        reply = bridge.opendsr("erasure", request, address, **changes)
        assert (reply.status, reply.body["error"]["code"]) == (400, 400), changes
    assert bridge.call("GET", f"/v2/requests/{request}").status == 404
    assert client.get_record(tenant, "T-1")
    assert not receiver.calls
    bridge.start("opendsr", "--tenant", tenant)
    assert bridge.opendsr("erasure", request, address, subject_identities=[customer]).status == 201
    assert client.get_record(tenant, "T-1") is None
