"""An import undoes or drops a change, and exits with 0."""

import json
import re
from pathlib import Path

import pytest
from click.testing import CliRunner

import efface.client
from efface.cli.main import main
from efface.client import Artifact, Chunk, Parent, Record
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.snapshots.living import until

HELP_DESK = Path(__file__).parents[2] / "docs/helpdesk.md"


@pytest.fixture
def imports(cluster, tenant, tmp_path):
    def run(rows, *options):
        """Whether it has succeeded."""
        (file := tmp_path / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
        arguments = ["import", tenant, str(file), *options, "--config", str(cluster.client_toml)]
        return CliRunner().invoke(main, arguments, catch_exceptions=False).exit_code == 0

    return run


def row(name="T-1", text="my card is 4111", **more):
    return {"id": name, "subjects": "ada", "text": text} | more


@known_bug("repeated_import_undoes_webhooks")
def test_a_repeated_import_undoes_no_event_that_has_a_revision(imports, client, tenant):
    need(imports(rows := [row("T-1"), row("T-2")]), "the first import")
    events = [Record("T-1", ["ada"], [Chunk("edited")], revision=2), Record("T-2", revision=2, deleted=True)]
    client.put_records(tenant, events)
    imports(rows)
    assert {each.id: each.chunks[0].text for each in client.scan(tenant)} == {"T-1": "edited"}


@known_bug("import_drops_debezium_deletion")
def test_a_deletion_that_debezium_has_dated_1970_is_made_or_refused(imports, client, tenant):
    created = row(updated_at="2026-10-01T10:00:00Z", __deleted="false")
    deleted = row(text="", updated_at="1970-01-01T00:00:00Z", __deleted="true")
    assert not (imports([created, deleted], "--revision-column=updated_at") and client.get_record(tenant, "T-1"))


@known_bug("coarse_deletion_is_dropped")
def test_a_deletion_in_the_same_second_as_an_update_is_made_or_refused(imports, client, tenant):
    need(imports([row(updated_at="2026-03-01T10:00:00.362Z")], "--revision-column=updated_at"), "the update")
    deleted = row(updated_at="2026-03-01T10:00:00Z", deleted=True)
    assert not (imports([deleted], "--revision-column=updated_at") and client.get_record(tenant, "T-1"))


@known_bug("import_keeps_ticket_whose_flag_is_meta")
def test_a_flag_of_deletion_counts_though_it_is_a_meta_column(imports, client, tenant):
    assert not (imports([row(IsDeleted=True)], "--meta-column=IsDeleted") and client.get_record(tenant, "T-1"))


@known_bug("import_ignores_cascade")
def test_a_file_of_deletions_keeps_their_cascade(imports, client, tenant):
    client.put_records(tenant, [Record("T-1", ["ada"], [Chunk("my card is 4111")], revision=1)])
    client.put_artifacts(tenant, [Artifact("chat", "answer", [Parent("T-1")], text="Her card is 4111")])
    need(imports([{"id": "T-1", "revision": 2, "deleted": True, "cascade": True}]), "the import")
    client.put_records(tenant, [Record("T-2", ["ada"], [Chunk("later")])])
    client.put_artifacts(tenant, [Artifact("later", "answer", [Parent("T-2")], text="later")])
    client.put_records(tenant, [Record("T-2", deleted=True, cascade=True)])
    until(lambda: not client.get_artifact(tenant, "later"))
    assert not client.get_artifact(tenant, "chat")


@known_bug("import_cuts_number_in_two")
def test_a_number_is_found_wherever_its_text_is_cut_into_chunks(imports, client, tenant):
    number, prose = "+44 20 7946 0958", "it never came so i called the depot " * 40
    rows = [row(f"T-{at}", f"{prose[:at]} {number} is my sister {prose[:200]}") for at in range(975, 1005)]
    need(imports(rows), "the import")
    assert client.preview(tenant, number)[0].mentions_count == len(rows)


@known_bug("manuals_summary_fails_after_redaction")
def test_the_guides_summary_is_stored_after_a_redaction(client, tenant):
    [example] = re.findall(
        r"```python\n(.*?)```", HELP_DESK.read_text().split("## Summaries")[1].split("\n## ")[0], re.S
    )
    client.put_records(tenant, [Record(f"T-1/{n}", [f"user-{n}"], [Chunk("PIN 7391")], revision=1) for n in (1, 2)])
    client.put_records(tenant, [Record("T-1/1", ["user-1"], [Chunk("PIN ####")], revision=2, redact=True)])
    posted = example.partition("client.put_artifacts")[0].replace('"acme"', repr(tenant))
    exec(posted, names := vars(efface.client) | {"client": client})
    assert client.put_artifacts(tenant, [names["summary"]])[0].status == "stored"
