"""What every adapter must do together with real nodes, through the command line."""

import secrets
import time
from unittest import mock

import pytest
from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Client, Target
from efface.outside import Purger
from efface.outside.conformance import FIELDS, entry
from tests.http.live import PATIENCE_S
from tests.snapshots.living import until

LINEAGE = "--tenant-field", "tenant", "--record", "ticket", "--subject", "people", "--revision", "revision"


def tickets_in(rig):
    return sorted(row.sources[0]["id"] for rows in rig.open(FIELDS).pages() for row in rows)


class Operator:
    """With a tenant and a custodian of the same name."""

    def __init__(self, cluster, client):
        self.name, self.client, self._config = f"t{secrets.token_hex(6)}", client, str(cluster.client_toml)

    def __call__(self, *arguments, code=0, answer=None):
        environment = {"EFFACE_CONFIG": self._config, "EFFACE_TOKEN": None}
        result = CliRunner().invoke(main, ["custodian", *arguments], answer, environment, catch_exceptions=False)
        assert result.exit_code == code, result.output
        return result.output

    def add(self, *options, **expected):
        return self("add", self.name, "--tenant", self.name, *options, **expected)

    def erase(self, target, *options):
        """Returns the custodian as the certificate lists it."""
        [erasure], deadline = self.client.erase(self.name, target).ids, time.monotonic() + PATIENCE_S
        while self.client.erasure(erasure).state != "complete":
            assert time.monotonic() < deadline
            self("run", self.name, "--once", *options)
            time.sleep(0.1)
        [listed] = [each for each in self.client.certificate(erasure)["custodians"] if each["kind"] == "outside"]
        return listed["outcome"], listed["level"]


class Journeys:
    """The fixture `where` gives the options that name the rig's store."""

    @pytest.fixture
    def operator(self, cluster, tmp_path, monkeypatch):
        monkeypatch.chdir(tmp_path)
        with Client(cluster.client_toml) as client:
            yield Operator(cluster, client)

    def test_each_batch_of_tasks_is_read_and_checked_on_new_connections(self, operator, rig, where):
        rig.put({"a": entry("a", tenant=operator.name)})
        operator.add(*where, *LINEAGE, "--yes")
        store = mock.Mock(wraps=(real := rig.open(FIELDS)), fields=FIELDS, threads=1, fingerprint=real.fingerprint)
        (purger := Purger(operator.client, operator.name, store)).run_once()
        operator.client.erase(operator.name, "ann")
        until(lambda: operator.client.custodian(operator.name).tasks)
        store.reset_mock()
        assert purger.run_once().tasks
        calls = [name for name, *_ in store.method_calls]
        assert calls[:2] == ["reconnect", "epoch"] and calls[-3:] == ["reconnect", "load_note", "epoch"]

    def test_another_tenants_store_is_refused_under_another_name_of_its_host(self, operator, cluster, rig, where):
        options = "--record", "ticket", "--subject", "people", "--yes"
        operator.add(*where, *LINEAGE, "--yes")
        respelled, other = (
            [each.replace("127.0.0.1", "localhost") for each in where],
            Operator(cluster, operator.client),
        )
        assert "under other tenants" in other.add(*respelled, *options, code=2)

    def test_joined_people_stop_the_sweep_until_their_separator_is_given(self, operator, rig, where):
        for ticket, people in ("hers", "4417"), ("shared", "4417,4423"), ("his", "4423"):
            rig.put({ticket: entry(ticket, tenant=operator.name) | {"people": [people]}})
        assert "'4417,4423' may name several people" in operator.add(*where, *LINEAGE, "--yes", code=1)
        operator.add(*where, *LINEAGE, "--subject-separator", ",", "--yes")
        assert operator.erase("4417") == ("attested", "logical") and tickets_in(rig) == ["his"]

    def test_from_existing_rows_to_certificates(self, operator, rig, where):
        def row(ticket, person, tenant=operator.name):
            return {ticket: entry(ticket, tenant=tenant) | {"people": [person]}}

        bobs = [f"bob{number:02}" for number in range(2 * rig.page_rows)]
        for each in (
            row("ann", "ann"),
            row("cy", "cy"),
            row("other", "ann", "uncovered"),
            *(row(t, "bob") for t in bobs),
        ):
            rig.put(each)
        operator.client.erase(operator.name, "cy", allow_unknown_tenant=True)
        assert "typo" in operator.add(*where, *LINEAGE, "--subject", "typo", "--yes", code=1)
        operator.add(*where, *LINEAGE, answer="n\n", code=4)
        assert operator.name not in operator("list")

        assert "deleted 1 row" in operator.add(*where, *LINEAGE, "--yes")
        assert "deleted 0 rows" in operator.add(*where, *LINEAGE, "--yes")
        assert sum(grant.custodian == operator.name for grant in operator.client.tokens()) == 1
        rig.put(row("unpublished", "ann"))
        assert operator.erase("ann") == ("attested", "logical")
        assert tickets_in(rig) == [*bobs, "other"]
        assert operator.erase(Target(everything=True)) == ("attested", "logical")
        assert tickets_in(rig) == ["other"]
        operator("remove", operator.name, "--yes")
        assert "401" in operator("run", operator.name, "--once", code=1)
