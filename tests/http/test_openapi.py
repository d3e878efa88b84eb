"""Requests generated from the served description never break a real node, and its replies match the description."""

import os
import re
import time
from pathlib import Path

import pytest
import schemathesis
from hypothesis import HealthCheck, Phase, given, settings
from schemathesis import GenerationMode
from schemathesis.specs.openapi import checks

from efface.api.routes import ANY_ROLE, ROUTES
from efface.node.local import LocalCluster
from efface.server.http.openapi import describe
from tests.http.live import PATIENCE_S, Caller

EXAMPLES = int(os.environ.get("EFFACE_FUZZ_EXAMPLES", "20"))  # for each endpoint
CONFORMANCE = [
    checks.status_code_conformance,
    checks.content_type_conformance,
    checks.response_schema_conformance,
]


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    """A node of its own, since generated requests erase tenants and start snapshots."""
    with LocalCluster(tmp_path_factory.mktemp("fuzzed"), nodes=1, workers=1, stores=1, purge_interval_s=0.2) as cluster:
        cluster.wait_healthy()
        yield cluster


@pytest.fixture(scope="module")
def description(node):
    return schemathesis.openapi.from_dict(Caller(node).ok("GET", "/openapi.json"))


@pytest.fixture(scope="module")
def existing(node):
    """Path parameters that name real things, which generated ones never would."""
    api, chunks = Caller(node), [{"text": "0 a A", "vector": [1]}]
    record = {"id": "x", "subjects": ["0"], "chunks": chunks, "suggest": ["0 a"], "meta": {"": None, "0": [1.5]}}
    artifact = {"id": "x", "kind": "0", "parents": [{"record": "x"}], **chunks[0]}
    for tenant in ("read", "changed"):
        api.ok("POST", f"/v1/tenants/{tenant}/records", {"records": [record]})
        api.ok("POST", f"/v1/tenants/{tenant}/artifacts", {"artifacts": [artifact]})
    (erasure,) = api.ok("POST", "/v1/tenants/read/erasures", {"targets": [{"subject": "gone"}]})["erasures"]
    api.wait_complete(erasure["id"])

    def parameters(route):
        tenant = {"tenant": "read" if route.reads_only else "changed"} if "{tenant}" in route.path else {}
        return tenant | ({"id": erasure["id"] if "erasures" in route.path else "x"} if "{id}" in route.path else {})

    return parameters


def test_the_description_is_valid_openapi(description):
    description.validate()
    assert len(list(description.get_all_operations())) == len(ROUTES)


# Admitting a node would make the cluster dial whatever host was generated.
@pytest.mark.parametrize("route", [route for route in ROUTES if route.name != "add_node"], ids=lambda route: route.name)
def test_generated_requests(node, description, existing, route):
    operation = description[route.path][route.method]
    headers = {"Authorization": f"Bearer {node.token}"}
    cases = operation.as_strategy(headers=headers)
    cases |= operation.as_strategy(headers=headers, path_parameters=existing(route))
    if route.query or route.body:
        cases |= operation.as_strategy(GenerationMode.NEGATIVE, headers=headers)

    @settings(max_examples=EXAMPLES, deadline=None, phases=[Phase.generate], suppress_health_check=list(HealthCheck))
    @given(cases)
    def check(case):
        deadline = time.monotonic() + PATIENCE_S
        while (response := case.call(base_url=node.urls[0], headers=headers)).status_code >= 500:
            assert response.json()["error"]["code"] == "unavailable" and time.monotonic() < deadline, response.text
            time.sleep(0.2)
        case.validate_response(response, checks=CONFORMANCE)

    check()


def test_the_manual_lists_every_endpoint_with_its_roles():
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    listed = dict(re.findall(r"^\| `([A-Z]+ /\S+)` \| ([^|]+) \|", manual, re.MULTILINE))

    def second(route):
        return f" with {route.second_role}" if route.second_role else ""

    def roles(route):
        if route.roles and "admin" in route.roles:
            return "all but " + ", ".join(role for role in (*ANY_ROLE, "custodian") if role not in route.roles)
        return "no token" if route.roles is None else ", ".join(route.roles)

    assert listed == {route.line: (roles(route) or "admin") + second(route) for route in ROUTES}


def test_a_generated_client_may_leave_out_optional_fields_and_fill_open_objects():
    """openapi-typescript requires a field with a `default`, and lets an object with no named fields have none."""
    described = describe()
    schemas = described["components"]["schemas"]
    for name in "Record", "Chunk", "Search", "Target", "Erase", "Artifact", "Lease":
        assert not [field for field in schemas[name]["properties"].values() if "default" in field]
    assert schemas["Search"]["properties"]["k"]["description"].endswith("Default: 10.")
    assert schemas["Record"]["properties"]["meta"]["additionalProperties"] is True
    assert "{'type': 'object'}" not in str(described)
