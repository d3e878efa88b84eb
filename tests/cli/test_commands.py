"""The commands for users, against real nodes."""

import json
import os
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from efface.base.errors import Refused
from efface.cli.exits import Exit
from efface.client import Chunk, Client, Record

EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.fixture
def tenant(efface):
    name = f"cli-{uuid.uuid4().hex}"
    efface("import", name, EXAMPLES / "tickets.jsonl", "--meta-column", "status")
    return name


def test_importing_again_changes_nothing_and_leaves_the_erased_out(efface, client, tenant):
    version = client.get_record(tenant, "T-1002").version
    client.erase(tenant, "ada@example.com")
    tally = efface("import", tenant, EXAMPLES / "tickets.jsonl", "--meta-column", "status", "--json")
    assert tally == {"stored": 5, "erased": 3, "has_erased_subject": [], "bad_rows": []}
    assert client.get_record(tenant, "T-1002").version == version


def test_import_reports_bad_rows_by_line_and_stores_the_rest(efface, client):
    tenant = uuid.uuid4().hex
    client.put_tenant(tenant, dim=2)
    rows = ["id;subjects;text;v", "a;u;x;[1,0]", "b;;x;[1,0]", "c;u;x;[1,0,0]", "a;u;y;[1,0]", "d;u;x;[0,1]"]
    Path("in.csv").write_text("\n".join(rows), encoding="utf-8-sig")
    tally = efface("import", tenant, "in.csv", "--vector-column", "v", "--json", code=Exit.BAD_ROWS)
    assert (tally["stored"], sorted(row["line"] for row in tally["bad_rows"])) == (2, [3, 4, 5])
    assert client.get_record(tenant, "a").chunks[0].text == "x"


def test_a_dry_run_and_a_mistyped_field_store_nothing(efface, client):
    tenant = uuid.uuid4().hex
    Path("in.jsonl").write_text('{"id": "T-1", "author": {"id": "p1"}, "followers": [{"id": "p2"}], "text": "Hello"}')
    options = ["--subject-column", "author.id", "--subject-column"]
    seen = efface("import", tenant, "in.jsonl", *options, "followers.id", "--dry-run", "--json")
    assert (seen["records"], seen["people"], seen["sample"][0]["subjects"]) == (1, 2, ["p1", "p2"])
    assert "1 record of 2 people" in efface("import", tenant, "in.jsonl", *options, "followers.id", "--dry-run")
    assert "'folowers.id'" in efface("import", tenant, "in.jsonl", *options, "folowers.id", code=Exit.BAD_INPUT)
    assert client.get_record(tenant, "T-1") is None


def test_a_merge_that_comes_after_the_erasure_is_named_and_then_erases(efface, client):
    tenant = uuid.uuid4().hex
    Path("before.csv").write_text("id,subjects,text\nT-1,pia.old@example.com,Larch Lane\nT-2,pia@example.com,Late\n")
    Path("after.csv").write_text(Path("before.csv").read_text().replace("pia.old", "pia"))
    efface("import", tenant, "before.csv")
    client.erase(tenant, "pia@example.com")
    refused = efface("import", tenant, "after.csv", code=Exit.FAILED)
    assert ("line 2:" in refused, "--merge" in refused) == (True, True)
    assert client.get_record(tenant, "T-1").subjects == ["pia.old@example.com"]
    assert efface("import", tenant, "after.csv", "--merge", "--json")["erased"] == 2
    assert client.get_record(tenant, "T-1") is None


def test_what_an_export_did_to_words_and_numbers_hides_no_ticket(efface, client):
    tenant = uuid.uuid4().hex
    rows = ["a,{1},<p>R&uuml;ckgabe</p>,5", "b,{2},Hello\\nRückgabe,40", 'c,"{3,4}",\x1b[31mRückgabe\x1b[0m,300']
    Path("in.csv").write_text("\n".join(["id,subjects,text,amount", *rows]))
    assert "taken as numbers" in efface("import", tenant, "in.csv", "--meta-column=amount", "--subject-separator=,")

    def found(*options):
        return sorted(hit["record"] for hit in efface("search", tenant, "rückgabe", *options, "--json")["hits"])

    assert (found(), found("--subject", "4")) == (["a", "b", "c"], ["c"])
    assert (found("--meta", 'amount:={"$gte":30}'), found("--meta", "amount=40")) == (["b", "c"], ["b"])
    assert "hold numbers" in efface("search", tenant, "rückgabe", "--meta", 'amount:={"$gte":"30"}')
    efface("import", tenant, "in.csv", "--text-meta-column=amount", "--subject-separator=,")
    assert "hold text" in efface(
        "search", tenant, "rückgabe", "--meta", 'amount:={"$gte":31}'
    )  # a query that no cache has


def test_a_dry_run_shows_what_an_erasure_covers_and_changes_nothing(efface, client, tenant):
    version = client.get_record(tenant, "T-1002").version
    client.erase(tenant, "ada@example.com")
    assert efface("import", tenant, EXAMPLES / "tickets.jsonl", "--dry-run", "--json")["erased"] == 3
    assert client.get_record(tenant, "T-1002").version == version
    efface("import", unknown := uuid.uuid4().hex, EXAMPLES / "tickets.jsonl", "--dry-run")
    assert client.get_tenant(unknown) is None


def test_a_second_source_with_the_same_ids_replaces_no_strangers_ticket(efface, client):
    tenant = uuid.uuid4().hex
    Path("one.csv").write_text("id,subjects,text\n1,ada,the kettle leaks\n2,ben,late\n3,cy,lost\n")
    Path("two.csv").write_text("id,subjects,text\n1,di,my voucher\n2,ben,very late\n3,eve,lost\n")
    efface("import", tenant, "one.csv")
    for options in ["--dry-run"], []:
        [bad] = efface("import", tenant, "two.csv", "--json", *options, code=Exit.BAD_ROWS)["bad_rows"]
        assert bad["line"] == 2 and "--reassign" in bad["problem"]
        assert client.get_record(tenant, "2").chunks[0].text == ("late" if options else "very late")
    assert [client.get_record(tenant, name).subjects for name in "13"] == [["ada"], ["cy", "eve"]]
    efface("import", tenant, "two.csv", "--reassign")
    assert client.get_record(tenant, "1").subjects == ["ada", "di"]


def test_another_encoding_must_be_named(efface, client, tenant):
    Path("in.csv").write_text("id,subjects,text\na,zoë,café\n", encoding="cp1252")
    assert "--encoding" in efface("import", tenant, "in.csv", code=Exit.BAD_INPUT)
    efface("import", tenant, "in.csv", "--encoding", "cp1252")
    assert client.get_record(tenant, "a").subjects == ["zoë"]


def test_search_filters(efface, tenant):
    hits = efface("search", tenant, "invoice", "lamp", "--meta", "status=open", "--json")["hits"]
    assert [hit["record"] for hit in hits] == ["T-1004"]


def test_users_text_cannot_steer_the_terminal(efface, client, tenant):
    hostile = "lamp \x1b[2J\x9b\x7f\u202e"
    client.put_records(tenant, [Record(hostile, [hostile], [Chunk(hostile)])])
    erasure = client.erase(tenant, "nobody", reference=hostile).ids[0]
    shown = efface("search", tenant, "lamp") + efface("erase", tenant, hostile, "--dry-run")
    shown += efface("erasure", "show", erasure) + efface("erasure", "list", "--tenant", tenant)
    assert shown.replace("\n", "").isprintable()
    assert shown.count(r"\x1b[2J\x9b\x7f\u202e") == 5
    assert hostile in [hit["text"] for hit in efface("search", tenant, "lamp", "--json")["hits"]]


@pytest.mark.parametrize("answer", ["n\n", "\n", ""])
def test_erase_previews_and_does_nothing_unconfirmed(efface, client, tenant, answer):
    shown = efface("erase", tenant, "ada@example.com", answer=answer, code=Exit.NOT_CONFIRMED)
    assert "shared with 1 other person" in shown
    assert client.count_erasures(tenant=tenant) == 0


def test_the_preview_names_what_other_people_lose(efface, client, tenant):
    client.put_records(tenant, [Record("mine", ["u1"]), Record("ours", ["u1", "u2"]), Record("theirs", ["u3"])])
    parents, recipes = [{"record": "mine"}, {"record": "theirs"}], {"posted": None, "digest": "no worker's"}
    posts = [{"id": id, "kind": "note", "parents": parents, "text": id, "recipe": how} for id, how in recipes.items()]
    client.put_artifacts(tenant, posts)
    shown = efface("erase", tenant, "u1", "--dry-run")
    assert "1 of 2 records is shared and goes whole:\n  ours\n1 artifact will be rebuilt" in shown
    assert "1 of 2 artifacts is lost for good:\n  posted  (also made from records that stay)\n" in shown
    result = efface("erase", tenant, "u1", "--dry-run", "--json")
    assert (result["shared_records"], result["lost_shared_artifacts"]) == (["ours"], ["posted"])


def test_from_erase_to_a_verified_certificate(efface, cluster, tenant):
    efface("erase", tenant, "T-1002", "--records", answer="y\n")
    result = efface("erase", tenant, "ada@example.com", "--yes", "--wait", "--reference", "CASE-1", "--json")
    (target,) = result["targets"]
    assert (target["records"], target["other_subjects"], target["state"]) == (3, 1, "complete")
    erasure = target["erasure"]
    assert [e["id"] for e in efface("erasure", "list", "--tenant", tenant, "--reference", "CASE-1", "--json")] == [
        erasure
    ]
    efface("erasure", "certificate", erasure, "-o", "proof.json")
    efface("verify", "proof.json", "--key", cluster.folder / "cluster.pub")
    efface("erasure", "report", erasure)
    assert "CASE-1" in Path(f"erasure-{erasure}.html").read_text()
    assert "erased already" in efface("erase", tenant, "ada@example.com", "--yes")
    assert tenant in efface("audit", "--limit", "0")


def test_a_list_with_an_unmatched_id_erases_nobody_unless_that_is_allowed(efface, client, tenant):
    Path("list.csv").write_text("Requests\ncase;subject\n1;ben@example.com\n2;bem@example.com\n", encoding="utf-8-sig")
    shown = efface("erase", tenant, "--list", "list.csv", "--yes", code=Exit.NOT_CONFIRMED)
    assert "someone else's erasure:\n  line 4: subject bem@example.com" in shown
    assert client.count_erasures(tenant=tenant) == 0
    efface("erase", tenant, "--list", "list.csv", "--yes", "--allow-unmatched")
    assert client.count_erasures(tenant=tenant) == 2


def test_a_whole_tenant_needs_its_name_typed(efface, client, tenant):
    efface("erase", tenant, "--everything", answer="y\n", code=Exit.NOT_CONFIRMED)
    efface("erase", tenant, "--everything", "--yes", code=Exit.NOT_CONFIRMED)
    efface("erase", tenant, "--everything", "--confirm", "other", code=Exit.NOT_CONFIRMED)
    efface("erase", tenant, "ada@example.com", "--everything", code=Exit.BAD_INPUT)
    assert client.get_record(tenant, "T-1001")
    efface("erase", tenant, "--everything", answer=f"{tenant}\n")
    assert client.get_record(tenant, "T-1001") is None


def test_events_resume_from_the_cursor_file(efface, client, tenant):
    first = client.erase(tenant, "ada@example.com").wait()[0].id
    assert f"{first}  complete" in efface("events", "--cursor-file", "cursor")
    second = client.erase(tenant, "ben@example.com").ids[0]
    shown = efface("events", "--cursor-file", "cursor")
    assert second in shown
    assert first not in shown


def test_rotating_the_token_in_use_updates_its_file(efface, cluster, tenant):
    old = efface("token", "create", "admin", "--tenant", tenant, "--json")
    Path("mine.toml").write_text(f"urls = {json.dumps(cluster.urls)}\ntoken = {json.dumps(old['token'])}\n")
    efface("token", "revoke", old["id"], "--yes", "-c", "mine.toml", code=Exit.BAD_INPUT)
    new = efface("token", "rotate", "--yes", "-c", "mine.toml", "--json")
    assert efface("token", "list", "-c", "mine.toml", "--json") == [
        {"id": new["id"], "role": "admin", "roles": ["admin"], "tenant": tenant, "name": None, "expires_at": None}
    ]
    efface("token", "revoke", new["id"], "--yes")
    assert "401" in efface("search", tenant, "x", "-c", "mine.toml", code=Exit.FAILED)


def test_status_condense_and_snapshots(efface, cluster, tenant):
    cluster.wait_healthy()
    assert [node["url"] for node in efface("status", "--json")["nodes"]] == cluster.urls
    assert efface("condense", tenant, "--json")["queued"] >= 1
    snapshot = efface("snapshot", "create", "--json")["id"]
    assert snapshot in efface("snapshot", "list")
    efface("snapshot", "rebuild", snapshot, answer="n\n", code=Exit.NOT_CONFIRMED)
    operation = efface("snapshot", "rebuild", snapshot, "--yes", "--no-wait", "--json")["id"]
    assert "has ended" in efface("snapshot", "cancel-rebuild", operation)
    efface("snapshot", "delete", snapshot, "--yes")
    assert snapshot not in efface("snapshot", "list")


def test_a_missing_config_says_how_to_name_one(efface):
    assert "--config" in efface("status", "-c", "absent.toml", code=Exit.BAD_INPUT)


def start_demo(folder):
    command = [sys.executable, "-u", "-m", "efface", "demo"]
    return subprocess.Popen(command, env=os.environ | {"TMPDIR": str(folder)}, stdout=subprocess.PIPE, text=True)


def test_the_demo_tells_its_story_and_cleans_up(tmp_path):
    demo = start_demo(tmp_path)
    assert "Every step held" in demo.communicate()[0]
    assert (demo.returncode, list(tmp_path.iterdir())) == (0, [])


def test_an_interrupted_demo_cleans_up(tmp_path):
    with start_demo(tmp_path) as demo:
        assert any("Load support tickets" in line for line in demo.stdout)
        demo.send_signal(signal.SIGINT)
        demo.communicate()
    assert (demo.returncode, list(tmp_path.iterdir())) == (1, [])


@pytest.mark.parametrize(
    "arguments",
    [
        "erase acme --list a.csv --list b.csv --yes",
        "erase acme ada --include-near --ignore-near",
        "verify - --key pyproject.toml --subject ada --subject=ben",
        "search acme x --subject ada --subject ben",
        "import acme a.csv --id-column a --id-column b",
        "erasure list --tenant a --tenant b",
        "token create read --tenant a --tenant b",
        "status -c a --config b",
    ],
)
def test_an_option_that_takes_one_value_is_refused_twice(efface, arguments):
    assert "is given 2 times, and takes one value" in efface(*arguments.split(), code=2)


def test_a_dry_run_prints_the_four_counts(efface):
    seen = efface("import", uuid.uuid4().hex, EXAMPLES / "tickets.jsonl", "--dry-run", "--json")
    assert seen.items() >= {"stored": 0, "erased": 0, "has_erased_subject": [], "bad_rows": []}.items()


def test_each_line_of_a_list_has_its_erasure_though_an_id_is_repeated(efface, client):
    client.put_records(tenant := uuid.uuid4().hex, [Record("a", ["ada"]), Record("b", ["ben"])])
    Path("list.csv").write_text("subject\nada\nada\nben\n")
    first, again, other = efface("erase", tenant, "--list", "list.csv", "--yes", "--json")["targets"]
    assert [first["line"], again["line"], other["line"]] == [2, 3, 4]
    assert first["erasure"] == again["erasure"] != other["erasure"]


def test_an_unknown_setting_is_a_wrong_option(efface):
    assert "foo" in efface("settings", "foo=1", code=Exit.BAD_INPUT)


def test_an_empty_token_is_named(cluster):
    with pytest.raises(ValueError, match="the token is empty"):
        Client(cluster.client_toml, token="")


def test_the_client_widens_no_search_and_parts_no_id(client, tenant):
    with pytest.raises(Refused, match="empty"):
        client.search(tenant, "the", meta={})
    with pytest.raises(TypeError, match="lists of ids"):
        client.retry_jobs(tenant, records="T-1")
