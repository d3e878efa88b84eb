"""Requests generated from the served description never break a real node, and its replies match the description."""

import os
import re
from pathlib import Path

import pytest
import schemathesis
from hypothesis import HealthCheck, Phase, given, settings
from schemathesis import GenerationMode
from schemathesis.specs.openapi import checks

from efface.api.routes import ROUTES
from efface.node.local import LocalCluster
from tests.api.live import Caller

EXAMPLES = int(os.environ.get("EFFACE_FUZZ_EXAMPLES", "12"))  # for each endpoint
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


def test_the_description_is_valid_openapi(description):
    description.validate()
    assert len(list(description.get_all_operations())) == len(ROUTES)


# Admitting a node would make the cluster dial whatever host was generated.
@pytest.mark.parametrize("route", [route for route in ROUTES if route.name != "add_node"], ids=lambda route: route.name)
def test_generated_requests(node, description, route):
    operation = description[route.path][route.method]
    headers = {"Authorization": f"Bearer {node.token}"}
    cases = operation.as_strategy(headers=headers)
    if route.query or route.body:
        cases |= operation.as_strategy(GenerationMode.NEGATIVE, headers=headers)

    @settings(max_examples=EXAMPLES, deadline=None, phases=[Phase.generate], suppress_health_check=list(HealthCheck))
    @given(cases)
    def check(case):
        response = case.call(base_url=node.urls[0], headers=headers)
        assert response.status_code < 500 or response.json()["error"]["code"] == "unavailable"
        case.validate_response(response, checks=CONFORMANCE)

    check()


def test_the_manual_lists_every_endpoint_with_its_roles():
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    listed = dict(re.findall(r"^\| `([A-Z]+ /\S+)` \| ([^|]+) \|", manual, re.MULTILINE))

    def roles(route):
        return "no token" if route.roles is None else "any" if "admin" in route.roles else ", ".join(route.roles)

    assert listed == {route.line: roles(route) or "admin" for route in ROUTES}
