"""On real nodes, a source's events end as in the source's own order, or are refused aloud."""

import random
from collections import defaultdict

import msgspec
import pytest

from efface.client import Client, HasErasedSubject, NotRedacted, Record
from tests.histories import arrivals, histories, may_be_refused, outcome, stored_outcomes
from tests.http.live import Caller


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as connected:
        yield connected


def results_of(client, tenant, events, **options):
    try:
        return msgspec.to_builtins(client.put_records(tenant, events, **options))
    except (NotRedacted, HasErasedSubject) as refusal:
        return msgspec.to_builtins(refusal.results)


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("way", ["client", "http"])
def test_random_histories_in_random_orders(cluster, client, tenant, way, seed):
    def send(events):
        if way == "client":
            return results_of(client, tenant, events)
        results = Caller(cluster).ok("POST", f"/v1/tenants/{tenant}/records", {"records": events})["results"]
        return send(events) if any(result["status"] == "unavailable" for result in results) else results

    rng = random.Random(f"{way} {seed}")
    sources, refused, arrived = histories(rng, 60), set(), defaultdict(list)
    waiting = arrivals(rng, sources)
    for _ in range(2):  # a patch that gets `unknown` is sent again
        results = [result for at in range(0, len(waiting), 40) for result in send(waiting[at : at + 40])]
        assert {result["status"] for result in results} <= {"stored", "stale", "unknown"}
        for event, result in zip(waiting, results, strict=True):
            if "redact" in event and not result["erasure"]:
                assert may_be_refused(event, arrived[event["id"]])
                if event is [each for each in sources[event["id"]] if "redact" in each][-1]:  # it covers the others
                    refused.add(event["id"])
            if result["status"] != "unknown":
                arrived[event["id"]].append(event)
        waiting = [event for event, result in zip(waiting, results, strict=True) if result["status"] == "unknown"]

    stored = stored_outcomes(client, tenant)
    assert len(refused) < len(sources) * 0.6
    for name in sources.keys() - refused:
        assert stored.get(name) == outcome(sources[name]), sources[name]

    client.put_records(tenant, [redaction_of_all(sources[name]) for name in refused])
    stored = stored_outcomes(client, tenant)
    for name in refused:
        assert stored.get(name) == outcome(sources[name]), sources[name]


def redaction_of_all(events):
    """What the help-desk guide sends after a refusal: the record as its source has it now."""
    last = events[-1] | {"patch": False, "upsert": False, "redact": True}
    if not (now := outcome(events)):
        return last
    texts, meta, subjects = now
    return last | {"chunks": [{"text": text} for text in texts], "meta": meta, "subjects": sorted(subjects)}


def test_a_dry_run_says_what_the_write_then_does_and_changes_nothing(client, tenant):
    rng = random.Random(3)
    events = arrivals(rng, histories(rng, 30))
    events = [event | rng.choice([{}] * 8 + [{"if_related": True}, {"if_version": 0}]) for event in events]
    for some in events[0::3], events[1::3], events[2::3]:
        before = client.get_tenant(tenant) and list(client.scan(tenant)), len(list(client.erasures(tenant=tenant)))
        said = results_of(client, tenant, some, dry_run=True)
        after = client.get_tenant(tenant) and list(client.scan(tenant)), len(list(client.erasures(tenant=tenant)))
        assert after == before
        assert said == [result | {"version": None} for result in results_of(client, tenant, some)]


@pytest.mark.parametrize("is_placed", [False, True])
def test_a_dry_run_knows_who_is_erased_and_erases_no_merged_record(client, tenant, is_placed):
    client.put_records(tenant, [Record("other", ["ben"])] * is_placed)
    client.erase(tenant, "ada", allow_unknown_tenant=True)
    records = [Record("a", ["ada"]), Record("b", ["ben"]), Record("b", ["ada"]), Record("c", ["ada"], merge=True)]
    said = [result["status"] for result in results_of(client, tenant, records, dry_run=True)]
    assert said == ["erased", "stored", "has_erased_subject", "erased"]
    assert client.put_records(tenant, [Record("c", ["ben"])])[0].status == "stored"


@pytest.mark.parametrize("other", [{"chunks": [{"text": "# # phone"}]}, {"subjects": ["ada"]}, {"meta": {}}])
def test_another_redaction_is_no_repeat_once_a_later_one_has_followed(client, tenant, other):
    first = {"id": "t", "subjects": ["ada", "ben"], "meta": {"city": "Oslo"}, "revision": 2, "redact": True}
    first["chunks"] = [{"text": "# PIN phone"}]
    made, _ = client.put_records(tenant, [first, first | {"chunks": [{"text": "# PIN #"}], "revision": 3}])
    with pytest.raises(NotRedacted):
        client.put_records(tenant, [first | other])
    assert client.put_records(tenant, [first])[0].erasure == made.erasure


def test_no_reply_confirms_a_guess_at_a_word_that_a_later_redaction_has_removed(client, tenant):
    """So a true repeat is refused like a wrong guess, once the record has a word that both lack."""

    def redaction(text, revision):
        return {"id": "t", "subjects": ["ada"], "chunks": [{"text": text}], "revision": revision, "redact": True}

    client.put_records(tenant, [redaction("card # pin 77", 2), redaction("card # pin # thanks", 3)])
    for guess in "77", "88":
        with pytest.raises(NotRedacted):
            client.put_records(tenant, [redaction(f"card # pin {guess}", 2)])
    assert [chunk.text for chunk in client.get_record(tenant, "t").chunks] == ["card # pin # thanks"]
