"""Each role and each tenant's token reaches what it should, and nothing else."""

import time
import uuid

import pytest

from efface.api.routes import ROUTES
from efface.api.schemas import Grant
from tests.http.live import Caller
from tests.http.wire import request

# Written out again on purpose: a slip in the route table must not change what is expected of it.
OPEN = {"healthz", "readyz", "node_proof", "challenge", "recover_token"}
ANYONE = OPEN | {"whoami", "cluster", "metrics"}
FOLLOWING = {
    "lineage",
    "look_up_lineage",
    "preview",
    "list_erasures",
    "look_up_erasures",
    "find_erasures",
    "certificates",
    "get_erasure",
    "certificate",
    "report",
    "delays",
    "remains",
    "get_request",
    "look_up_request",
}
LOOKUPS = {"look_up_record", "look_up_artifact", "look_up_phrases"}
CUSTODIANS = {"list_custodians", "get_custodian"}
ALLOWED = {
    "read": ANYONE | {"get_tenant", "get_record", "get_artifact", "search", "suggest", "scan", "gate"} | LOOKUPS,
    "write": ANYONE
    | {"get_tenant", "put_tenant", "write_records", "write_artifacts", "condense", "reembed", "put_aliases"}
    | {"finish_reembed", "cancel_reembed"},
    "erase": ANYONE | FOLLOWING | {"near", "erase", "create_request"},
    "worker": ANYONE | {"lease_jobs", "complete_jobs", "extend_leases", "fail_jobs", "backlogs"},
    "audit": ANYONE
    | FOLLOWING
    | {"events", "audit", "proof_head", "proof_consistency", "backlogs", "list_holds"}
    | CUSTODIANS,
    "legal": ANYONE | {"delays", "put_hold", "list_holds", "release_hold"},
    "metrics": OPEN | {"metrics"},
    "admin": {route.name for route in ROUTES},
}
CLUSTER_PATHS = ("/v1/settings", "/v1/snapshots", "/v1/operations", "/v1/cluster", "/v1/custodians", "/metrics")
BODIES = {
    "write_records": {"records": []},
    "write_artifacts": {"artifacts": []},
    "lease_jobs": {"recipes": ["x"]},
    "complete_jobs": {"results": []},
    "extend_leases": {"tokens": []},
    "fail_jobs": {"tokens": []},
    "search": {"text": "x"},
    "gate": {"keys": []},
    "put_custodian": {"tenants": None},
    "custodian_receipts": {"results": []},
    "look_up_record": {"id": "x"},
    "look_up_artifact": {"id": "x"},
    "look_up_lineage": {"subject": "u"},
    "preview": {"targets": [{"subject": "u"}]},
    "near": {"targets": [{"subject": "u"}]},
    "find_erasures": {"targets": [{"subject": "u"}]},
    "certificates": {"reference": "case"},
    "erase": {"targets": [{"subject": "u"}]},
    "create_token": {"role": "read", "tenant": "own"},
    "put_aliases": {"subject": "u", "aliases": [], "revision": 1},
    "create_request": {"id": "case", "type": "access", "subjects": ["u"], "tenants": "*"},
    "look_up_request": {"id": "case"},
    "look_up_request_data": {"id": "case"},
    "put_hold": {"targets": [{"subject": "u"}]},
    "put_retention": {"rules": []},
    "take_key": {"key": "0" * 64},
    "rotate_keys": {"authority": {"public_key": "", "sealed_key": ""}, "admissions": {}},
    "finish_reembed": {"model": "x"},
    "finish_upgrade": {"version": 7},
    "add_node": {"name": "n9", "host": "127.0.0.1", "port": 27000},
}
QUERIES = {"lineage": "?subject=u", "proof_consistency": "?first=1&second=2"}
QUERIES |= {"challenge": f"?token_hash={0:064}", "recover_token": f"?token_hash={0:064}&node=n1&proof={0:064}"}
QUERIES |= {"node_proof": f"?hint={0:016}&nonce={0:064}&host=127.0.0.1&port=1"}


async def reached(site, token, tenant):
    wire, statuses = await site.connect(), {}
    for route in ROUTES:
        path = route.path.format(tenant=tenant, id="x") + QUERIES.get(route.name, "")
        statuses[route.name] = (await wire.ask(request(route.method, path, BODIES.get(route.name, b""), token))).status
    assert set(statuses.values()) <= {200, 403 if token.encode() in site.service.grants else 401}
    return {name for name, status in statuses.items() if status == 200}


@pytest.mark.parametrize("token", ["", "wrong"])
async def test_without_a_valid_token(site, token):
    assert await reached(site, token, "own") == OPEN


@pytest.mark.parametrize("role", ALLOWED)
async def test_each_role_on_each_route(site, role):
    site.service.grants[b"scoped"] = Grant("scoped", role, "own")
    own = ALLOWED[role] - {route.name for route in ROUTES if route.path.startswith(CLUSTER_PATHS)}
    assert await reached(site, role, "own") == ALLOWED[role]
    assert await reached(site, "scoped", "own") == own
    assert await reached(site, "scoped", "Own") == own - {route.name for route in ROUTES if "{tenant}" in route.path}


async def test_a_custodians_token_reaches_only_its_own_work_and_lineage(site):
    site.service.grants |= {name.encode(): Grant(name, "custodian", None, name) for name in "xy"}
    site.service.covers = lambda custodian, tenant: tenant == "own"
    of_tenant = {"get_tenant", "write_records", "gate"}
    assert await reached(site, "x", "other") == OPEN | {"get_custodian", "custodian_work", "custodian_receipts"}
    assert await reached(site, "y", "own") == OPEN | of_tenant
    for fields, status in ({"register": True}, 200), ({}, 403), ({"deleted": True}, 403):
        body = {"records": [{"id": "a", "subjects": ["u"], "register": True}, {"id": "b", "subjects": ["u"]} | fields]}
        assert (
            await (await site.connect()).ask(request("POST", "/v1/tenants/own/records", body, "x"))
        ).status == status


@pytest.mark.parametrize(
    ("role", "call"),
    [
        ("admin", ("POST", "/v1/tokens", {"role": "read"})),
        ("admin", ("POST", "/v1/tokens", {"role": "read", "tenant": "other"})),
        ("admin", ("GET", "/v1/jobs?tenant=other", b"")),
        ("admin", ("POST", "/v1/jobs/retry", {"tenant": "other"})),
        ("audit", ("GET", "/v1/erasures?tenant=other", b"")),
        ("audit", ("POST", "/v1/lookup/erasures", b'{"tenant": "other"}')),
        ("audit", ("POST", "/v1/lookup/certificates", b'{"tenant": "other", "reference": "case"}')),
        ("audit", ("POST", "/v1/lookup/request", {"tenant": "other", "id": "case"})),
        ("admin", ("POST", "/v1/lookup/request/data", {"tenant": "other", "id": "case"})),
        ("erase", ("POST", "/v1/tenants/own/erasures", {"targets": [{"subject": "u"}, {"everything": True}]})),
    ],
)
async def test_a_request_cannot_widen_its_token(site, role, call):
    site.service.grants[b"scoped"] = Grant("scoped", role, "own")
    assert (await site.ask(request(*call, token="scoped"))).status == 403
    assert site.service.calls == []


def test_a_tenants_token_learns_nothing_of_another(cluster):
    admin, own, other = Caller(cluster), uuid.uuid4().hex, uuid.uuid4().hex
    recipe, erasures = f"recipe-{own}", {}
    for tenant in (own, other):
        path = f"/v1/tenants/{tenant}"
        admin.ok("POST", f"{path}/records", {"records": [{"id": "r", "subjects": ["u"], "chunks": [{"text": "x"}]}]})
        artifact = {"id": "a", "kind": "summary", "parents": [{"record": "r"}], "recipe": recipe}
        admin.ok("POST", f"{path}/artifacts", {"artifacts": [artifact]})
        erasures[tenant] = admin.ok("POST", f"{path}/erasures", {"targets": [{"subject": "v"}]})["erasures"][0]["id"]
    foreign = admin.ok("POST", "/v1/tokens", {"role": "read", "tenant": other})
    scoped = Caller(cluster, admin.ok("POST", "/v1/tokens", {"role": "admin", "tenant": own})["token"])
    for erasure in erasures.values():
        admin.wait_complete(erasure)

    for suffix in ("", "/certificate", "/report"):
        assert scoped.ask("GET", f"/v1/erasures/{erasures[own]}{suffix}")[0] == 200
        assert scoped.ask("GET", f"/v1/erasures/{erasures[other]}{suffix}")[0] == 404
    for path, key in (("erasures", "erasures"), ("events", "events"), ("audit", "entries"), ("tokens", "tokens")):
        assert {entry["tenant"] for entry in scoped.ok("GET", f"/v1/{path}")[key]} == {own}
    assert scoped.ask("DELETE", f"/v1/tokens/{foreign['id']}")[0] == 404
    assert Caller(cluster, foreign["token"]).ok("GET", "/v1/whoami")["tenant"] == other

    def lease(caller):
        while not (jobs := caller.ok("POST", "/v1/jobs/lease", {"recipes": [recipe], "lease_s": 600})["jobs"]):
            time.sleep(0.1)
        return jobs

    assert [job["tenant"] for job in lease(scoped)] == [own]
    (job,) = lease(admin)
    results = {"results": [{"token": job["token"], "outputs": [{"text": "done"}]}]}
    assert scoped.ask("POST", "/v1/jobs/complete", results)[0] == 403
    assert admin.ok("POST", "/v1/jobs/complete", results) == {"results": [{"status": "stored"}], "errors": False}
