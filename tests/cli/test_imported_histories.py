"""A file of random events, in any order and with repeats, ends as the source's own order does. No row is refused."""

import csv
import json
import random
import uuid
from pathlib import Path

import pytest

from tests.histories import KINDS, arrivals, histories, outcome, stored_outcomes


def as_records(events):
    Path("in.jsonl").write_text("\n".join(map(json.dumps, events)))
    return "in.jsonl", "--format=records"


def as_table(events):
    columns = "id", "revision", "subjects", "text", "deleted", "redact", *"abc"
    with Path("in.csv").open("w", newline="") as file:
        (table := csv.DictWriter(file, columns, extrasaction="ignore")).writeheader()
        for event in events:
            text = "".join(chunk["text"] for chunk in event.get("chunks", ()))
            table.writerow(event | event.get("meta", {}) | {"subjects": event["subjects"][0], "text": text})
    return "in.csv", *(f"--meta-column={name}" for name in "abc")


@pytest.mark.parametrize(
    ("save", "kinds"), [(as_records, KINDS), (as_table, ["write", "write", "delete", "redact", "redact and delete"])]
)
def test_random_histories_in_a_file(efface, client, monkeypatch, save, kinds):
    monkeypatch.setattr("efface.api.limits.BATCH", 50)
    tenant, rng = uuid.uuid4().hex, random.Random(save.__name__)
    sources = histories(rng, 50, kinds)
    expected = {name: end for name, events in sources.items() if (end := outcome(events))}
    client.put_records(tenant, [event for events in sources.values() for event in events[: rng.randrange(4)]])
    for _ in range(2):
        file, before = save(arrivals(rng, sources)), stored_outcomes(client, tenant)
        said = efface("import", tenant, *file, "--dry-run", "--json")
        assert stored_outcomes(client, tenant) == before
        done = efface("import", tenant, *file, "--json")
        assert stored_outcomes(client, tenant) == expected
        assert (said["stale"], said["deletions"]) == (done["stale"], done["deleted"])
        assert said["redactions"] == [{"line": each["line"]} for each in done["redactions"]]
