"""`expire`, as a command and as a call, deletes what its filter surely means, and otherwise nothing."""

import json
import uuid
from datetime import UTC, datetime, timedelta

import pytest

from efface.api.schemas import StoredRecord
from efface.cli.exits import Exit
from efface.client import AmbiguousFilter, Chunk, Client, Record, Refused
from efface.client.expiring import Expiry

OLD = '{"meta": {"n": {"$lt": 1500}}}'


def tenant_with(client, metas):
    name = uuid.uuid4().hex
    client.put_records(name, [Record(f"r{n}", ["ada"], [Chunk("x")], meta=meta) for n, meta in enumerate(metas)])
    return name


def left(client, tenant):
    return sorted(record.id for record in client.scan(tenant))


@pytest.mark.parametrize(
    ("meta", "condition", "cause"),
    [
        ({"at": "12/30/2099"}, {"$lt": "2024"}, "letters do not tell"),
        ({"at": "01.02.2099"}, {"$lt": "31.12.2023"}, "letters do not tell"),
        ({"at": "01022099"}, {"$lt": "31122023"}, "letters do not tell"),
        ({"at": "Dec 2024"}, {"$lt": "Jan 2024"}, "letters do not tell"),
        ({"at": "2024/10/1"}, {"$lt": "2024/9/1"}, "letters do not tell"),
        ({"at": "2099-12-30"}, {"$lt": "now-90d"}, "letters do not tell"),
        ({"at": "2024-12-30"}, {"$lt": "2024-31-01"}, "letters do not tell"),
        ({"at": "100"}, {"$lt": "30"}, "letters do not tell"),
        ({"at": ""}, {"$lt": "2024"}, "letters do not tell"),
        ({"at": "0000-00-00 00:00:00"}, {"$lt": "2024"}, "letters do not tell"),
        ({"at": "0001-01-01T00:00:00Z"}, {"$lt": "2024"}, "no time at all"),
        ({"at": 0}, {"$lt": 1_700_000_000}, "no time at all"),
        ({"at": 1_800_000_000}, {"$lt": 1_700_000_000_000}, "in milliseconds"),
        ({"at": 20991230}, {"$lt": 1_700_000_000}, "YYYYMMDD"),
        ({"at": "2024-01-01"}, {"$lt": "2024-01-01T02:00:00Z"}, "either side"),
        ({"at": "2024-06-01"}, {"$gt": "2024"}, "either side"),
        ({"at": "2023-12-31T20:00:00-08:00"}, {"$lt": "2024-01-01"}, "either side"),
        ({"at": "2024-01-01 05:00:00"}, {"$lt": "2024-01-01T02:00:00-08:00"}, "either side"),
        ({"At": "open"}, {"$ne": "open"}, "has the key 'At'"),
        ({"status": "open"}, {"$nin": ["open"]}, "no record has the key 'at'"),
        ({"status": "open"}, {"$exists": False}, "no record has the key 'at'"),
        ({"at": "Open"}, {"$ne": "open"}, "keeps only"),
        ({"at": 4711}, {"$nin": ["4711", 5]}, "keeps only"),
        ({"at": "yes"}, {"$ne": True}, "is text, unlike true"),
        ({"at": "open"}, {"$ne": "opne"}, "no record has 'opne'"),
        ({"at": "2099-12-30T10:00:00"}, {"$ne": "2099-12-30"}, "keeps only"),
        *(({"at": days}, {"$lt": 1_700_000_000}, "another unit") for days in (20810, 46379.5)),
        ({"at": 2026}, {"$lt": 20240101}, "another unit"),
        ({"at": 1_800_000_000}, {"$gt": 0, "$lt": 1_700_000_000_000}, "in milliseconds"),
        *(
            ({"at": never}, {"$lt": "2024"}, "no time at all")
            for never in ("0001-01-01T00:00:00-05:00", "1970-01-01T00:00:00+01:00", "1969-12-31 19:00:00", "1970/01/01")
        ),
        *(({"at": never}, {"$lt": "2024-01-01"}, "no time at all") for never in ("1601-01-01", "1000-01-01 00:00:00")),
        *(({"at": never}, {"$lt": "20240101"}, "no time at all") for never in ("19000101", "00000000")),
        *(({"at": never}, {"$lt": 20240101}, "no time at all") for never in (19000101, 19700101)),
        ({"at": [1_600_000_000, 1_800_000_000]}, {"$lt": 1_700_000_000}, "either side"),
        ({"at": ["2019/01/01", "2099/01/01"]}, {"$lt": "2024/01/01"}, "either side"),
        ({"at": "open"}, {"$nin": []}, "lists no value"),
        ({"at": "2019-03-01"}, {"$lt": 2024}, "asks for a number"),
    ],
)
def test_a_filter_with_two_readings_deletes_nothing(efface, client, meta, condition, cause):
    tenant, narrowing = tenant_with(client, [meta]), {"meta": {"at": condition}}
    assert cause in efface("expire", tenant, "--filter", json.dumps(narrowing), "--yes", code=Exit.BAD_INPUT)
    with pytest.raises(AmbiguousFilter, match=cause):
        client.expire(tenant, **narrowing)
    assert left(client, tenant) == ["r0"]


MIDNIGHT = datetime(2026, 5, 1, tzinfo=UTC)


@pytest.mark.parametrize(
    ("gone", "kept", "condition"),
    [
        ("2023-12-31", "2024-01-01", {"$lt": "2024"}),
        ("2024-01-31", "2024-02-01", {"$lte": "2024-01-31"}),
        ("2023/12/31", "2024/01/01", {"$lt": "2024"}),
        ("2026-04-30", "2026-05-01", {"$lt": MIDNIGHT}),
        (MIDNIGHT - timedelta(seconds=0.25), MIDNIGHT + timedelta(seconds=0.25), {"$lt": MIDNIGHT}),
        ("2024-01-01 01:00:00", "2024-01-01 23:00:00", {"$lt": "2024-01-01T02:00:00Z"}),
        ("2024-01-01T03:00:00+02:00", "2024-01-01T01:00:00-08:00", {"$lt": "2024-01-01T02:00:00Z"}),
        ("2019-03-01", "", {"$gte": "2000", "$lt": "2024"}),
        ("T-0099", "T-0100", {"$lt": "T-0100"}),
        (1_600_000_000, 0, {"$gt": 0, "$lt": 1_700_000_000}),
        ("closed", "open", {"$ne": "open"}),
        (None, True, {"$ne": True}),
    ],
)
def test_a_filter_with_one_reading_deletes_by_it(client, gone, kept, condition):
    tenant = tenant_with(client, [{"at": gone}, {"at": kept}])
    assert [client.expire(tenant, meta={"at": condition}).deleted for _ in range(2)] == [1, 0]
    assert left(client, tenant) == ["r1"]


def test_each_value_of_a_negation_must_keep_a_record(client):
    tenant = tenant_with(client, [{"status": status} for status in ("open", ["new", "pending"], "closed")])
    with pytest.raises(AmbiguousFilter, match="'pendng'"):
        client.expire(tenant, meta={"status": {"$nin": ["open", "pendng"]}})
    with pytest.raises(AmbiguousFilter, match="lists no value"):
        client.expire(tenant, meta={"status": {"$nin": []}, "team": {"$nin": []}})
    assert client.expire(tenant, meta={"status": {"$nin": ["open", "pending"]}}).deleted == 1
    assert left(client, tenant) == ["r0", "r1"]


def test_a_record_that_holds_nothing_is_not_expired_for_lacking_a_key(client):
    tenant = tenant_with(client, [{"status": "open"}, {"status": "closed"}])
    client.put_records(tenant, [Record("swept", ["ada"], register=True)])
    with pytest.raises(AmbiguousFilter, match="'swept' holds nothing"):
        client.expire(tenant, meta={"status": {"$ne": "open"}})
    assert client.expire(tenant, meta={"status": {"$ne": "open", "$exists": True}}).deleted == 1
    assert left(client, tenant) == ["r0", "swept"]


def test_one_doubtful_record_on_any_page_keeps_all(client):
    tenant = tenant_with(client, [{"at": "2019-03-01"}] * 300)
    *_, last = client.scan(tenant)
    client.put_records(tenant, [Record(last.id, meta={"at": "12/30/2099"}, patch=True)])
    with pytest.raises(AmbiguousFilter, match=last.id):
        client.expire(tenant, meta={"at": {"$lt": "2024"}})
    assert len(left(client, tenant)) == 300


def test_no_command_drops_a_repeated_condition(efface):
    twice = '{"meta": {"at": {"$lt": "2020"}, "at": {"$gte": "2015"}}}'
    for command in ("expire", "acme", "--yes"), ("export", "acme"):
        assert "'at' twice" in efface(*command, "--filter", twice, code=Exit.BAD_INPUT)
    assert "'$ne' twice" in efface("search", "acme", "x", "--meta", 'n:={"$ne": 1, "$ne": 2}', code=Exit.BAD_INPUT)


def test_the_command_shows_a_sample_and_asks(efface, client):
    tenant = tenant_with(client, [{"n": 17}, {"n": 2000}])
    for answer in None, "n\n":
        said = efface("expire", tenant, "--filter", OLD, answer=answer, code=Exit.NOT_CONFIRMED)
        assert "r0  17" in said and "Delete 1 record?" in said
    assert left(client, tenant) == ["r0", "r1"]
    assert "Deleted 1 record." in efface("expire", tenant, "--filter", OLD, answer="y\n")
    assert "Deleted 0 records." in efface("expire", tenant, "--filter", OLD)


@pytest.fixture
def tenant(client):
    client.put_tenant(name := uuid.uuid4().hex, shards=2)
    client.put_records(
        name, (Record(f"r{n}", ["ada"], [Chunk("x")], meta={"n": n}, revision=n % 3 or None) for n in range(1600))
    )
    return name


def test_expire_deletes_what_matches_and_keeps_its_revision(efface, client, tenant):
    assert efface("expire", tenant, "--filter", OLD, "--dry-run", "--json") == {
        "matched": 1500,
        "deleted": 0,
        "changed": 0,
    }
    assert "Deleted 1,500 records" in efface("expire", tenant, "--filter", OLD, "--yes")
    assert sorted(each.meta["n"] for each in client.scan(tenant)) == list(range(1500, 1600))
    assert {"name": tenant, "records": 100, "chunks": 100} in efface("tenants", "--json")
    late = client.put_records(tenant, [Record("r2", ["ada"], revision=1), Record("r5", ["ada"], revision=3)])
    assert [result.status for result in late] == ["stale", "stored"]
    assert client.expire(tenant, subject="ada").deleted == 101


def test_expire_leaves_a_record_that_changes_after_the_scan(efface, client, tenant, monkeypatch):
    put_records = Client.put_records

    def reopen_first(self, name, records):
        if any(record.id == "r7" for record in records):
            put_records(client, name, [Record("r7", ["ada"], meta={"n": 9999})])
        return put_records(self, name, records)

    monkeypatch.setattr(Client, "put_records", reopen_first)
    tally = efface("expire", tenant, "--filter", OLD, "--yes", "--json")
    assert tally == {"matched": 1500, "deleted": 1499, "changed": 1}
    assert client.get_record(tenant, "r7").meta == {"n": 9999}


def test_expire_refuses_an_empty_filter(efface, client):
    for options in [], ["--filter", "{}"], ["--filter", '{"meta": {}}'], ["--filter", "null"], ["--filter", ""]:
        assert "--filter" in efface("expire", "acme", *options, code=Exit.BAD_INPUT)
    with pytest.raises(ValueError, match="filter"):
        client.expire("acme")


def test_a_person_whose_records_are_all_deleted_can_still_be_erased(efface, client):
    client.put_records(tenant := uuid.uuid4().hex, [Record("r", ["ada"], [Chunk("x")])])
    client.expire(tenant, subject="ada")
    said = efface("erase", tenant, "ada", "--yes")
    assert "1 deleted record" in said and "matches nothing" not in said
    assert client.put_records(tenant, [Record("r", ["ben"])])[0].status == "erased"


@pytest.mark.parametrize("bound", ["2026-01-05T10:00:00Z", "2026-01-06T01:00:00Z", "2026-01-05 10:00 PST"])
def test_a_zone_with_no_single_offset_stops_an_expiry_that_it_could_change(efface, client, bound):
    client.put_records(tenant := uuid.uuid4().hex, [Record("r", ["ada"], meta={"at": "2026-01-05 12:00 IST"})])
    narrowing = json.dumps({"meta": {"at": {"$lt": bound}}})
    assert "no single offset" in efface("expire", tenant, "--filter", narrowing, "--yes", code=Exit.BAD_INPUT)
    with pytest.raises(Refused if "PST" in bound else AmbiguousFilter, match="no single offset"):
        client.expire(tenant, meta={"at": {"$lt": bound}})
    assert client.get_record(tenant, "r")


def test_a_path_is_checked_as_a_key_is_and_alternatives_are_refused(efface, client):
    tenant = tenant_with(client, [{"via": {"channel": channel}} for channel in ("web", "email", "Email")])
    for cause, meta in {
        "keeps only": {"via.channel": {"$ne": "email"}},
        "has the key 'via.channel'": {"via.Channel": {"$ne": "email"}},
        "each of them in turn": {"$or": [{"via.channel": "web"}]},
    }.items():
        with pytest.raises(AmbiguousFilter, match=cause):
            client.expire(tenant, meta=meta)
    assert '["web"]' in efface("expire", tenant, "--filter", '{"meta": {"via.channel": "web"}}', "--dry-run")
    assert client.expire(tenant, meta={"via.channel": "web"}).deleted == 1
    assert left(client, tenant) == ["r1", "r2"]


def test_a_record_that_an_earlier_node_takes_to_lack_a_path_is_not_deleted():
    expiry = Expiry({"legal.keep": {"$exists": False}})
    with pytest.raises(AmbiguousFilter, match="finish the upgrade"):
        expiry.add([StoredRecord("r", 1, ["ada"], [], {"legal": {"keep": True}}, [])])
    assert not expiry.deletions
