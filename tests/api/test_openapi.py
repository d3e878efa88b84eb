"""Requests generated from the served description never break a real node, and its replies match the description."""

import re
from pathlib import Path

import pytest
import schemathesis
from hypothesis import HealthCheck, Phase, settings
from schemathesis.specs.openapi import checks

from efface.api.routes import ROUTES
from efface.node.local import LocalCluster
from tests.api.live import Caller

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


# Admitting a node would make the cluster dial whatever host was generated.
operations = schemathesis.pytest.from_fixture("description").exclude(operation_id="add_node")


def test_the_description_is_valid_openapi(description):
    description.validate()
    assert len(list(description.get_all_operations())) == len(ROUTES)


@operations.parametrize()
@settings(
    max_examples=10, deadline=None, phases=[Phase.explicit, Phase.generate], suppress_health_check=list(HealthCheck)
)
def test_generated_requests(node, case):
    response = case.call(base_url=node.urls[0], headers={"Authorization": f"Bearer {node.token}"})
    assert response.status_code < 500, response.text
    case.validate_response(response, checks=CONFORMANCE)


def test_the_manual_lists_every_endpoint_with_its_roles():
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    listed = dict(re.findall(r"^\| `([A-Z]+ /\S+)` \| ([^|]+) \|", manual, re.MULTILINE))

    def roles(route):
        return "no token" if route.roles is None else "any" if "admin" in route.roles else ", ".join(route.roles)

    assert listed == {route.line: roles(route) or "admin" for route in ROUTES}
