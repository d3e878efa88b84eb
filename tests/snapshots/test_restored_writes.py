"""What a restore leaves of the order of writes, and of the rebuilds that an edit calls for."""

import json
import urllib.request

from click.testing import CliRunner

from efface import Client
from efface.cli.exits import Exit
from efface.cli.main import main
from efface.client import Chunk, Record
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, summary, ticket, until
from tests.snapshots.test_restore import restored


def post(nodes, text, seen):
    body = json.dumps({"records": [ticket("a", "ann", text=text)], "seen": seen}).encode()
    headers = {"Authorization": f"Bearer {nodes.token}"}
    request = urllib.request.Request(f"{nodes.urls[0]}/v1/tenants/acme/records", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
        return json.load(reply)


def test_a_try_for_the_lost_cluster_lands_over_no_later_write_and_an_edit_is_still_followed(tmp_path):
    old = tmp_path / "old"
    with LocalCluster(old, nodes=1, refresh_after_s=10**9, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "ann", text="first"), ticket("b", "ben", text="card")])
        client.put_artifacts("acme", [summary("s", "b")])
        until(lambda: client.get_artifact("acme", "s"))
        for edited in "edited", "rewritten":  # the first may meet the summary's embedding, or a term's first report
            client.put_records("acme", [ticket("a", "ann", text="first"), ticket("b", "ben", text=edited)])
            client.create_snapshot()
            for number in range(20):  # lost with the cluster, though its callers have seen their seqnos
                client.put_records("acme", [ticket("a", "ann", text=f"lost {number}")])
            seen = post(cluster, "refused", "")["seen"]
            if is_unfollowed := client.get_artifact("acme", "s").text != edited:
                break
        assert is_unfollowed
    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources) as group, Client(group.client_toml) as client:
        client.put_records("acme", [ticket("a", "ann", text="first")])
        assert post(group, "held", seen)["results"][0]["status"] == "unavailable"
        assert client.get_record("acme", "id-a-end").chunks[0].text == "first"
        until(lambda: (found := client.get_artifact("acme", "s")) and found.text == edited)


def test_an_import_names_the_rows_that_a_lost_redaction_keeps_out_and_can_send_it_again(tmp_path):
    old, names = tmp_path / "old", ["same", "older", "later", "history"]
    with LocalCluster(old, nodes=1, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [Record(name, ["ann"], [Chunk("card")], revision=1) for name in [*names, "plain"]])
        client.create_snapshot()
        client.put_records("acme", [Record(name, ["ann"], [Chunk("clean")], revision=2, redact=True) for name in names])
    rows = ["same,clean,2", "older,card,1", "later,card,1", "later,newer,3"]
    rows += ["history,card,1", "history,clean,2", "plain,card,1"]
    (file := tmp_path / "in.csv").write_text("id,text,revision,subjects\n" + "".join(f"{row},ann\n" for row in rows))
    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources, says="--resend-redactions") as group, Client(group.client_toml) as client:

        def bad_lines(*options):
            arguments = ["import", "acme", str(file), "--json", "--config", str(group.client_toml), *options]
            done = CliRunner().invoke(main, arguments, catch_exceptions=False)
            bad_rows = json.loads(done.stdout)["bad_rows"]
            assert done.exit_code == Exit.BAD_ROWS and all("lost the redacted" in row["problem"] for row in bad_rows)
            return [row["line"] for row in bad_rows]

        def texts():
            return {record.id: record.chunks[0].text for record in client.scan("acme")}

        assert bad_lines("--dry-run") == bad_lines() == [2, 3, 6, 7]
        assert texts() == {"later": "newer", "plain": "card"}
        assert bad_lines("--resend-redactions", "--dry-run") == bad_lines("--resend-redactions") == bad_lines() == [3]
        assert texts() == {"same": "clean", "later": "newer", "history": "clean", "plain": "card"}
        assert len(list(client.erasures())) == len(names)
