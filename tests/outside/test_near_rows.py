"""A row with no keys spells the person otherwise than her erasure does. Only its purger can tell the cluster."""

import threading

import pytest
from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Client, HasNearIds
from efface.outside import Fields, Purger
from efface.outside.memory import MemoryStore
from tests.cluster.traffic import wait_for
from tests.outside.journeys import Operator


@pytest.fixture
def rows():
    return {}


@pytest.fixture
def operator(cluster, rows):
    with Client(cluster.client_toml) as client:
        name, stop = (operator := Operator(cluster, client)).name, threading.Event()
        client.put_custodian(name, [name])
        client.register(name, [{"id": "a", "subjects": ["Ann"]}])
        purger = Purger(client, name, MemoryStore(rows, Fields(tenant=name, record="ticket", subjects=("person",))))
        purger.run_once()
        rows["row"] = {"ticket": "b", "person": "ann"}
        operator.purging = threading.Thread(target=lambda: purger.run(stop, poll_s=0.05))
        yield operator
        stop.set()
        operator.purging.join()


def test_waiting_for_the_erasure_raises(operator):
    erasing = operator.client.erase(operator.name, "Ann")
    operator.purging.start()
    with pytest.raises(HasNearIds) as raised:
        erasing.wait()
    assert raised.value.near == {"Ann": ["ann"]}


def test_waiting_for_an_erasure_that_includes_near_ids_takes_the_row(operator, rows):
    erasing = operator.client.erase(operator.name, "Ann", near="include")
    operator.purging.start()
    erasing.wait()
    assert (list(erasing.included), rows) == (["ann"], {})


def test_the_command_fails_and_names_the_spelling(operator, cluster):
    operator.purging.start()
    arguments = "erase", operator.name, "Ann", "--yes", "--wait", "--config", str(cluster.client_toml)
    result = CliRunner().invoke(main, arguments, env={"EFFACE_TOKEN": None})
    assert result.exit_code == 1 and "have since come up: ann" in result.output


def test_a_caller_who_does_not_wait_erases_the_exact_id_and_can_ask_for_near_ones_later(operator, rows):
    client, [erasure] = operator.client, operator.client.erase(operator.name, "Ann").ids
    operator.purging.start()
    wait_for(lambda: client.erasure(erasure).state == "complete", "the erasure to complete")
    assert (list(rows), client.near(operator.name, "Ann")) == (["row"], [["ann"]])
    client.erase(operator.name, "ann").wait()
    assert not rows
