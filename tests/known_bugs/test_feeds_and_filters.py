"""A source's feed or a filter that is misread or needlessly refused."""

import json
from contextlib import suppress

from click.testing import CliRunner

from efface.cli.main import main
from efface.client import Chunk, NotRedacted, Record
from efface.engine.index.tags import meta_test
from tests.known_bugs.marks import known_bug


@known_bug("row_without_text_outranks_later_row")
def test_the_last_imported_row_of_a_revision_sets_its_fields(cluster, client, tenant, tmp_path):
    row, path = {"id": "t", "subjects": "ada", "revision": 2}, tmp_path / "in.jsonl"
    first = row | {"revision": 1, "text": "parcel", "status": "new"}
    for change in first, row | {"status": "closed"}, row | {"status": "open", "text": "still lost"}:
        path.write_text("\n".join(map(json.dumps, [change, first | {"id": "other"}])))
        CliRunner().invoke(main, ["import", tenant, str(path), "--meta-column=status", "-c", str(cluster.client_toml)])
    assert client.get_record(tenant, "t").meta == {"status": "open"}


@known_bug("range_misplaces_go_times")
def test_a_range_reads_the_offset_of_a_time_as_go_prints_it():
    is_before_noon = meta_test({"at": {"$lt": "2026-01-05 12:00:00 +0100 CET"}})
    assert is_before_noon({"at": "2026-01-05 11:30:00 +0100 CET m=+12.5"})


@known_bug("replayed_redaction_raises")
def test_a_redaction_can_be_sent_again_after_a_later_one_that_adds_words(client, tenant):
    first = Record("t", ["ada"], [Chunk("card # pin 77")], revision=2, redact=True)
    later = Record("t", ["ada"], [Chunk("card # pin # thanks")], revision=3, redact=True)
    made, _ = client.put_records(tenant, [first, later])
    repeated = None
    with suppress(NotRedacted):
        repeated = client.put_records(tenant, [first])[0].erasure
    assert repeated == made.erasure
