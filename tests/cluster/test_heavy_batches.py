"""One write within every limit is decided at the first try."""

from tests.cluster.live import once, own_cluster, ticket

DECIDED = ("stored", "text_grows", "too_large")  # a refusal by a limit will do for input that no real user has
RECORDS = "/v1/tenants/shop/records"
SIX_LETTERS = "\N{SQUARE KIROMEETORU}"  # once it is normalised


def outcome(status, reply):
    """The code of the error, or the statuses that the items have."""
    if status == 200:
        return " and ".join({result["status"] for result in reply["results"]})
    return reply["error"]["code"] if status else "no reply"


def write(nodes, records):
    """At one try."""
    return outcome(*once(nodes, "POST", RECORDS, {"records": records}, limit_s=20))


def test_a_write_of_many_long_ids_is_stored_or_refused(tmp_path):
    records = [ticket(f"r{n}", *(f"{n}-{i}{SIX_LETTERS * 165}" for i in range(1000))) for n in range(100)]
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        assert write(nodes, records) in DECIDED


def test_a_record_of_combining_marks_is_stored_or_refused(tmp_path):
    chunks = [{"text": f"n{n} a" + "\u0344" * 16_000 + "\u0334" * 16_000} for n in range(64)]
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        assert write(nodes, [ticket("r", "ada", chunks=chunks)]) in DECIDED


def test_a_record_that_normalising_makes_longer_is_stored_or_refused(tmp_path):
    with own_cluster(tmp_path, 3, shards=1) as (nodes, _):
        assert write(nodes, [ticket("r", "ada", chunks=[{"text": SIX_LETTERS * 21_000}] * 60)]) in DECIDED


def test_a_write_whose_numbers_grow_when_written_out_is_stored_or_refused(tmp_path):
    meta = b'{"a":{"b":[%b]}}' % b",".join([b"1e15"] * 7270)
    body = b'{"records":[%b]}' % b",".join(
        b'{"id":"r%d","subjects":["ada"],"meta":%b}' % (n, meta) for n in range(1000)
    )
    with own_cluster(tmp_path, shards=1) as (nodes, _):
        assert outcome(*once(nodes, "POST", RECORDS, body)) in DECIDED
