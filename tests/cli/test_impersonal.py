"""Files of records that are about nobody, on real nodes."""

import json
import uuid
from pathlib import Path

import pytest

from efface.cli.exits import Exit

FILES = {
    "kb.csv": "id,text,revision\nrefunds,Five days,1\nparcels,Two days,1\nrefunds,Four days,2\n",
    "empty-column.csv": "id,subjects,text\nrefunds,,Four days\nparcels,NULL,Two days\n",
    "kb.jsonl": '{"id": "refunds", "text": "Four days"}\n{"id": "parcels", "subjects": [], "text": "Two days"}\n',
}


def contents(client, tenant):
    return {each.id: (each.subjects, each.chunks[0].text) for each in client.scan(tenant)}


@pytest.mark.parametrize("options", [[], ["--replace"]])
@pytest.mark.parametrize("name", FILES)
def test_articles_are_imported_only_on_request_and_an_export_brings_them_back(efface, client, name, options):
    tenant, copy = uuid.uuid4().hex, uuid.uuid4().hex
    Path(name).write_text(FILES[name])
    efface("import", tenant, name, code=Exit.BAD_INPUT if name == "kb.csv" else Exit.BAD_ROWS)
    for _ in range(2):
        efface("import", tenant, name, "--impersonal", *options)
    articles = {"refunds": ([], "Four days"), "parcels": ([], "Two days")}
    assert contents(client, tenant) == articles
    client.put_records(tenant, [{"id": "t", "subjects": ["ada"], "chunks": [{"text": "Late"}]}])
    lines = [line for line in efface("export", tenant, "--no-vectors").splitlines() if line.startswith("{")]
    marks = {record["id"]: record.get("impersonal") for record in map(json.loads, lines)}
    assert marks == {"refunds": True, "parcels": True, "t": None}
    Path("export.jsonl").write_text("\n".join(lines))
    efface("import", copy, "export.jsonl")
    assert contents(client, copy) == articles | {"t": (["ada"], "Late")}


def test_a_row_that_names_somebody_is_bad(efface, client):
    Path("mixed.csv").write_text("id,subjects,text\nkb,,Help\nt,ada,Late\n")
    told = efface("import", tenant := uuid.uuid4().hex, "mixed.csv", "--impersonal", code=Exit.BAD_ROWS)
    assert "line 3: 'subjects' names somebody" in told and list(contents(client, tenant)) == ["kb"]


def test_a_redaction_takes_the_people_off_a_record(efface, client):
    client.put_records(tenant := uuid.uuid4().hex, [{"id": "kb", "subjects": ["made-up"], "revision": 1}])
    Path("kb.csv").write_text("id,text,revision\nkb,Help,2\n")
    efface("import", tenant, "kb.csv", "--impersonal", "--redact")
    assert contents(client, tenant) == {"kb": ([], "Help")}
