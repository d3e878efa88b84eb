"""`efface export` and `efface tenants`, on real nodes."""

import json
import time
import uuid
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from efface.cli import jobs
from efface.cli.exits import Exit
from efface.cli.main import main
from efface.client import Chunk, Client, Record

ODD = [
    Record(
        "NULL", ["{17", "Doe, Jo"], [Chunk("<p>a\u2028b\x85</p>", [3.0, 4.0]), Chunk("")], ["say"], {"n": [1.5, None]}
    ),
    Record("bare", ["Ada@Example.com"]),
]


@pytest.fixture
def export(cluster):
    def run(*arguments):
        result = CliRunner().invoke(
            main, ["export", *arguments, "-c", str(cluster.client_toml)], catch_exceptions=False
        )
        assert result.exit_code == 0, result.output
        return result.stdout

    return run


@pytest.fixture
def tenant(client):
    name = uuid.uuid4().hex
    client.put_tenant(name, shards=2)
    plain = [Record(f"r{n}", [f"p{n % 7}"], [Chunk(f"text {n}", [1.0, n])], meta={"n": n}) for n in range(2100)]
    client.put_records(name, plain + ODD)
    while not all(chunk.vector for chunk in contents(client, name)["NULL"][1]):
        time.sleep(0.05)  # for the built-in worker, or two exports would differ
    return name


def contents(client, tenant):
    return {
        each.id: (each.subjects, each.chunks, each.suggest, each.meta) for each in client.scan(tenant, vectors=True)
    }


def test_an_export_is_imported_as_the_same_records(efface, export, client, tenant):
    Path("all.jsonl").write_text(lines := export(tenant))
    assert len(lines.splitlines()) == 2102
    assert efface("import", copy := uuid.uuid4().hex, "all.jsonl", "--json")["stored"] == 2102
    assert contents(client, copy) == contents(client, tenant)
    assert {"name": copy, "records": 2102, "chunks": 2102} in efface("tenants", "--json")
    client.erase(tenant, "p3")
    assert "Left out 300" in efface("import", tenant, "all.jsonl")
    assert sorted(export(tenant).splitlines()) == sorted(line for line in lines.splitlines() if '"p3"' not in line)


def test_a_record_that_has_gathered_subjects_over_many_writes_is_imported_whole(efface, export, client):
    tenant, copy = uuid.uuid4().hex, uuid.uuid4().hex
    for group in range(3):
        client.put_records(tenant, [Record("list", [f"p{group}-{n}" for n in range(1000)])])
    Path("all.jsonl").write_text(export(tenant))
    assert efface("import", copy, "all.jsonl", "--json")["stored"] == 1
    assert contents(client, copy) == contents(client, tenant)


def test_an_export_can_be_of_one_person_and_is_in_the_audit_trail(export, client, tenant):
    def ids(*options):
        return sorted(json.loads(line)["id"] for line in export(tenant, *options).splitlines())

    assert (ids("--subject", "ADA@example.com"), ids("--subject", "nobody")) == (["bare"], [])
    assert ids("--subject", "p1", "--filter", '{"meta": {"n": {"$lt": 9}}}') == ["r1", "r8"]
    assert "vector" not in export(tenant, "--no-vectors")
    assert any(entry.tenant == tenant and "scan" in entry.detail for entry in client.audit())


def test_an_export_refuses_what_it_cannot_answer(efface):
    assert "unknown or erased" in efface("export", uuid.uuid4().hex, code=Exit.FAILED)
    for narrowing in "{}", '{"status": "open"}', "status=open", '{"meta": {"n": null}}', "null":
        assert "--filter" in efface("export", "acme", "--filter", narrowing, code=Exit.BAD_INPUT)


def test_an_export_carries_the_language_to_a_new_tenant(efface, export, client):
    first, copy = uuid.uuid4().hex, uuid.uuid4().hex
    Path("tickets.csv").write_text("id,subjects,text,status\n1,ann,refunded twice,open\n2,bob,refunded,spam\n")
    efface("import", first, "tickets.csv", "--language", "english", "--meta-column", "status")
    Path("all.jsonl").write_text(export(first))
    efface("import", copy, "all.jsonl")
    assert client.get_tenant(copy).language == "english"
    assert len(client.search(copy, "refunds twice").hits) == 2
    for narrowing in ["--match", "all"], ["--meta", 'status:={"$ne": "spam"}']:
        assert [hit["record"] for hit in efface("search", copy, "refunds twice", *narrowing, "--json")["hits"]] == ["1"]


def test_an_export_carries_the_models_name_to_a_tenant_with_no_vectors_and_no_other(efface, export, cluster, client):
    first, copy, by_option, unnamed = (uuid.uuid4().hex for _ in range(4))
    client.put_records(unnamed, ODD)
    client.put_tenant(first)
    client.reembed(first, model="next")
    client.put_records(first, ODD, model="next")
    Path("named.jsonl").write_text(export(first))
    Path("unnamed.jsonl").write_text(export(unnamed))
    Path("both.jsonl").write_text(export(first) + export(unnamed))
    efface("import", copy, "named.jsonl", "--dry-run")
    assert client.get_tenant(copy) is None
    for _ in range(2):
        efface("import", copy, "named.jsonl")
    efface("import", by_option, "unnamed.jsonl", "--model", "next")
    for tenant in copy, by_option:
        assert {hit.record for hit in client.search(tenant, vector=[3.0, 4.0], model="next").hits} == {"NULL"}
    for tenant, file in (unnamed, "named.jsonl"), (copy, "unnamed.jsonl"), (copy, "both.jsonl"):
        result = CliRunner().invoke(main, ["import", tenant, file, "-c", str(cluster.client_toml)])
        assert result.exit_code and "model" in result.output
    assert client.get_tenant(unnamed).model is None


def test_reembed_waits_for_text_that_never_had_a_vector(cluster, client, monkeypatch):
    def write_in_the_tenth_pause(_):
        pauses.append(sleep(0.2))
        if len(pauses) == 10:
            client.put_records(tenant, [Record("r", ["ann"], [Chunk("text", [1.0, 0.0])])], model="next")

    tenant, pauses, sleep = uuid.uuid4().hex, [], time.sleep
    client.put_tenant(tenant)
    client.reembed(tenant, model="first")  # which the built-in workers do not serve
    client.put_records(tenant, [Record("r", ["ann"], [Chunk("text")])])
    monkeypatch.setattr(jobs, "time", SimpleNamespace(sleep=write_in_the_tenth_pause))
    arguments = ["reembed", tenant, "--model", "next", "--wait", "--yes", "-c", str(cluster.client_toml)]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == 0 and len(pauses) >= 10 and "No worker has asked" in result.output


@pytest.mark.parametrize(("option", "code"), [("--vectors", Exit.FAILED), ("--no-vectors", 0)])
def test_an_export_of_vectors_fails_if_the_model_changes_meanwhile(cluster, client, monkeypatch, option, code):
    def change_after_a_page(*arguments, **options):
        page = scan_page(*arguments, **options)
        if options["part"] == 0 and page.next is None:
            client.reembed(tenant, model="next")
        return page

    scan_page, tenant = Client.scan_page, uuid.uuid4().hex
    client.put_records(tenant, ODD)
    monkeypatch.setattr(Client, "scan_page", change_after_a_page)
    result = CliRunner().invoke(main, ["export", tenant, option, "-c", str(cluster.client_toml)])
    assert (result.exit_code, "model changed" in result.output) == (code, bool(code))
