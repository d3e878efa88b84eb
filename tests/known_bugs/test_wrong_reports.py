"""A command or the console reports wrongly."""

import base64
import json

import numpy as np

from efface.client import Artifact, Parent
from tests.console.test_console import sign_in
from tests.known_bugs.live import efface, own_cluster, ticket, within
from tests.known_bugs.marks import known_bug


def write_lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


@known_bug("import_first_vector_wins", strict=False)
def test_one_short_vector_does_not_fix_a_new_tenants_size(cluster, tenant, tmp_path):
    rows = [{"id": f"T-{n}", "subjects": [f"p{n}"], "text": "hello", "vector": [1.0 + n] * 16} for n in range(60)]
    for first in rows[0] | {"vector": [1.0] * 3}, rows[0]:
        file = write_lines(tmp_path / "tickets.jsonl", [first, *rows[1:]])
        corrected = efface(cluster, "import", tenant, file, "--vector-column", "vector")
    assert corrected.exit_code == 0, corrected.output[:300]


@known_bug("import_false_conflicts", strict=False)
def test_one_refused_row_does_not_make_stored_rows_conflicts(cluster, tenant, tmp_path, rng):
    vectors = rng.normal(size=(1000, 768)).astype("<f4")
    vectors[-1] = np.zeros(768)
    chunks = ([{"text": "hello", "vector": base64.b64encode(vector.tobytes()).decode()}] for vector in vectors)
    rows = (ticket(f"T-{n}", f"p{n}", chunks=each, if_version=0) for n, each in enumerate(chunks))
    file = write_lines(tmp_path / "new.jsonl", rows)
    said = json.loads(efface(cluster, "import", tenant, file, "--format", "records", "--json").stdout)
    assert (said["stored"], len(said["bad_rows"])) == (999, 1)


@known_bug("preview_wrong_totals", strict=False)
def test_the_audit_role_is_told_how_many_artifacts_are_named(cluster, client, tenant, tmp_path):
    people = [f"p{n}@example.org" for n in range(30)]
    client.put_records(tenant, [ticket("other", "ben"), *(ticket(f"t{n}", who) for n, who in enumerate(people))])
    client.put_artifacts(tenant, [Artifact(f"of/{who}", "note", [Parent(record="other")], text="x") for who in people])
    (file := tmp_path / "list.csv").write_text("\n".join(["subject", *people]))
    token = client.create_token("audit", tenant).token
    assert (
        "in the id of 30 artifacts" in efface(cluster, "erase", tenant, "--list", file, "--dry-run", token=token).stdout
    )


@known_bug("preview_wrong_totals", strict=False)
def test_a_long_list_names_no_record_as_staying_that_it_erases(tmp_path):
    people = [f"p{n}@example.org" for n in range(10_001)]
    (file := tmp_path / "list.csv").write_text("\n".join(["subject", *people]))
    with own_cluster(tmp_path) as (nodes, client):
        client.put_records("shop", [ticket(f"t{n}", who) for n, who in enumerate(people[:-1])])
        client.put_records("shop", [ticket("last", people[-1], text=f"please ask {people[0]}")])
        assert "Still to deal with" not in efface(nodes, "erase", "shop", "--list", file, "--yes").stderr


@known_bug("lineage_of_another_id", strict=False)
def test_the_console_shows_no_lineage_under_another_tenants_name(cluster, client, tenant, page):
    client.put_records(tenant, [ticket("T-1", "omar")])
    sign_in(page, cluster.token, "Lineage")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Id", exact=True).fill("omar")
    page.get_by_role("button", name="Show lineage").click()
    (picture := page.get_by_role("heading", name="What an erasure would reach")).wait_for()
    page.get_by_label("Tenant").fill("other")
    assert within(3, lambda: not picture.is_visible() or tenant in page.locator("main").inner_text())
