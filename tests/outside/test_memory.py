"""The store in memory, and the commands for a purger of one's own."""

import json

import pytest

from efface.client import Client
from efface.outside.conformance import Conformance, Rig
from efface.outside.memory import MemoryStore
from tests.outside.journeys import Operator


@pytest.fixture
def rig():
    rows, notes = {}, {}

    def open_store(fields):
        (store := MemoryStore(rows, fields, page_rows=5)).notes = notes
        return store

    return Rig(open_store, rows.update, open_store, 5)


class TestConformance(Conformance):
    test_a_wrong_field_is_named_in_the_error_and_nothing_changes = None  # it has no schema
    test_an_unreachable_store_raises_and_never_passes_for_empty = None  # and no server


def test_each_call_of_the_protocol_has_a_command(cluster):
    with Client(cluster.client_toml) as client:
        name = (operator := Operator(cluster, client)).name
        assert "no custodian" in operator("register", name, "r", "--subject", "ann", code=1)
        with Client(cluster.client_toml, token=operator.add().strip()) as own:
            assert own.custodian(name).owes_sweep
        key = operator("register", name, "r", "--subject", "ann").strip()
        erasing = client.erase(name, "ann")
        assert json.loads(operator("gate", name, key, "junk")) == {"allow": [False, False], "erased": [0]}
        while not (work := json.loads(operator("work", name)))["tasks"]:
            pass
        assert [task["keys"] for task in work["tasks"]] == [[key]]
        operator("confirm", name, work["sweep"], work["tasks"][0]["token"], "--level", "physical")
        assert [store.level for store in erasing.wait()[0].outside] == ["physical"]
        operator("add", name, "--tenant", "second")
        assert client.custodian(name).tenants == sorted([name, "second"])
        operator("confirm", name, json.loads(operator("work", name))["sweep"])
        operator("remove", name, "--tenant", "second", "--yes")
        operator("remove", name, "--yes")
        actions = [entry.action for entry in client.audit() if entry.detail.startswith(name)]
        assert actions == ["retire_custodian", *["put_custodian"] * 3]


@pytest.mark.parametrize(
    "options",
    [
        ["--record", "id"],
        ["--postgres", "unused"],
        ["--postgres", "unused", "--table", "t", "--index", "i"],
        ["--postgres", "unused", "--table", "t", "--record", "id"],
        ["--postgres", "unused", "--table", "t", "--sources", "s", "--tenant", "second"],
        ["--postgres", "unused", "--table", "t", "--sources", "s", "--keys", "s"],
    ],
)
def test_a_store_that_is_described_by_halves_is_refused(cluster, options):
    with Client(cluster.client_toml) as client:
        (operator := Operator(cluster, client)).add(*options, code=2)
        assert operator.name not in operator("list")
