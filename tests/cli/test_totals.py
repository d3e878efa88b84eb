"""What an import or a list says that it did is what it did."""

import base64
import json
import uuid
from pathlib import Path

import numpy as np
import pytest

from efface.api import limits
from efface.client import Artifact, Parent


@pytest.fixture
def tenant():
    return uuid.uuid4().hex


def ticket(name, who, text="hello"):
    return {"id": name, "subjects": [who], "chunks": [{"text": text}]}


def write_lines(rows):
    Path("rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    return "rows.jsonl"


def with_vectors(*sizes):
    rows = ({"id": f"T-{n}", "subjects": f"p{n}", "text": "hi", "vector": [1.0] * size} for n, size in enumerate(sizes))
    return write_lines(rows), "--vector-column", "vector"


def test_one_short_vector_does_not_fix_a_new_tenants_size(efface, client, tenant):
    for options in ["--dry-run"], []:
        said = efface("import", tenant, *with_vectors(3, 16, 16), *options, "--json", code=6)
        assert [row["line"] for row in said["bad_rows"]] == [1]
    assert client.get_tenant(tenant).dim == 16
    assert efface("import", tenant, *with_vectors(3, 3, 16), "--json", code=6)["stored"] == 1


def test_vectors_with_no_usual_size_store_nothing(efface, client, tenant):
    assert "3 and 16 dimensions" in efface("import", tenant, *with_vectors(3, 16), code=2)
    assert client.get_tenant(tenant) is None


def test_one_refused_row_does_not_make_stored_rows_conflicts(efface, tenant):
    vectors = np.random.default_rng(1).normal(size=(1000, 768)).astype("<f4")
    vectors[-1] = 0
    chunks = ([{"text": "", "vector": base64.b64encode(vector.tobytes()).decode()}] for vector in vectors)
    rows = (ticket(f"T-{n}", f"p{n}") | {"chunks": each, "if_version": 0} for n, each in enumerate(chunks))
    said = efface("import", tenant, write_lines(rows), "--format", "records", "--json", code=6)
    assert (said["stored"], [row["line"] for row in said["bad_rows"]]) == (999, [1000])


def test_the_audit_role_is_told_how_many_artifacts_are_named(efface, cluster, client, tenant):
    people = [f"p{n}@example.org" for n in range(30)]
    client.put_records(tenant, [ticket("other", "ben"), *(ticket(f"t{n}", who) for n, who in enumerate(people))])
    names = [*(f"of/{who}" for who in people), f"{people[0]}/{people[1]}"]
    client.put_artifacts(tenant, [Artifact(name, "note", [Parent(record="other")], text="x") for name in names])
    token = client.create_token("audit", tenant).token
    Path("audit.toml").write_text(f'urls = {json.dumps(cluster.urls)}\ntoken = "{token}"\n')
    assert "in the id or text of 31 artifacts" in efface("erase", tenant, *people, "--dry-run", "-c", "audit.toml")


def test_a_list_of_several_calls_names_no_record_as_left_that_it_erased(efface, client, tenant, monkeypatch):
    monkeypatch.setattr(limits, "TARGETS", 2)
    people = [f"p{n}@example.org" for n in range(3)]
    client.put_records(tenant, [ticket(f"t{n}", who, f"ask {people[0]}") for n, who in enumerate([*people, "ben"])])
    said = efface("erase", tenant, *people, "--yes")
    assert "also in at most 2 other records" in said and "Still to deal with: 1 other record " in said


def test_a_value_that_stays_text_in_a_column_of_numbers_is_named(efface, tenant):
    Path("in.csv").write_text("id,subjects,text,amount\n1,ada,x,40\n2,ben,x,about 50\n")
    assert "numbers, except values such as 'about 50'" in efface("import", tenant, "in.csv", "--meta-column=amount")
