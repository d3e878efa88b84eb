"""Shows each checker a bad history, and beside it the nearest one that is allowed."""

import hashlib
import random
from collections.abc import Callable

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from efface.chaos import canaries, models, outside, probes, requests, source
from efface.chaos.checks import proof
from efface.chaos.history import BEFORE_SNAPSHOTS
from efface.chaos.judge import HISTORY_CHECKERS, REPLY_CHECKERS, Verdict, too_idle
from efface.proof.completion import Entry
from tests.chaos.story import (
    A1,
    A2,
    ADA,
    BEN,
    R1,
    R2,
    Story,
    T,
    certificate,
    chunk,
    custodian,
    erasure_id,
    signed,
    text,
)

CY, R3 = "zqs000000007", "zqr000000008"
PROBES = probes.Probes("probes", 1)
Case = Callable[[Story, bool], object]
CASES: list[tuple[str, Case]] = []


def breaks(checker: str) -> Callable[[Case], Case]:
    """A case writes a bad history if `bad`, and else a good one. Ada has the record R1, and Ben has R2."""

    def register(case: Case) -> Case:
        CASES.append((checker, case))
        return case

    return register


def begin() -> Story:
    story = Story()
    story.put(R1, ADA)
    story.put(R2, BEN)
    return story


def settle(story: Story, *records: tuple[str, str]) -> None:
    story.event("healed")
    for record, subject in records:
        story.get(record, subject)
        story.search(record, chunk(record))


def scan(story: Story, *pages: list[str]) -> None:
    for page in pages:
        records = [{"id": name, "version": 1, "chunks": [{"text": text(name)}]} for name in page]
        story.call(requests.scan(T, "one", None, 9), {"records": records, "next": None if page is pages[-1] else "c"})


@breaks("scans_are_whole")
def scan_misses_a_record(story, bad):
    story.erase(BEN, status=503)
    scan(story, [], [] if bad else [R1])


@breaks("scans_are_whole")
def scan_repeats_a_record(story, bad):
    scan(story, [R1, R2], [R2] if bad else [])


@breaks("scans_are_whole")
def scan_gives_an_old_version(story, bad):
    story.put(R1, ADA, revision=2, status=200 if bad else 503)
    scan(story, [R1, R2])


@breaks("no_leak_after_blocked")
def scan_shows_the_erased(story, bad):
    story.erase(ADA)
    scan(story, [R1, R2] if bad else [R2])


@breaks("no_leak_after_blocked")
def search_that_starts_after_the_acknowledgement(story, bad):
    erasure = story.erase(ADA)
    story.search(R1, chunk(R1)).start = erasure.end + (0.001 if bad else -0.001)


@breaks("no_search_mixes_models")
def vector_of_an_earlier_model(story, bad):
    hits = [{"record": models.RECORDS[0], "score": 0.0 if bad else 1.0}]
    story.call(models.search(T, "m.1"), {"hits": hits, "partial": True})


@breaks("no_search_mixes_models")
def search_that_lacks_new_vectors_and_does_not_say_so(story, bad):
    story.call(models.search(T, "m.1"), {"hits": [], "partial": not bad})


@breaks("no_leak_after_blocked")
def get_after_an_erasure_that_did_or_may_have_happened(story, bad):
    story.erase(R1, status=200 if bad else 503)
    story.get(R1, ADA)


@breaks("no_leak_after_blocked")
def erased_tenant(story, bad):
    story.erase(T)
    story.search(R2, *[chunk(R2)] * bad)


@breaks("no_leak_after_blocked")
def nested_summary(story, bad):
    story.post(A1, [R1, R2])
    story.post(A2, [A1], [R1, R2])
    story.erase(ADA)
    story.get_artifact(A2, R2, *[R1] * bad)


@breaks("no_leak_after_blocked")
def old_revision_of_a_record_whose_added_subject_is_erased(story, bad):
    story.put(R1, BEN, revision=2, status=200 if bad else 0)
    story.erase(BEN)
    story.search(R1, chunk(R1))


@breaks("no_leak_after_blocked")
def unacknowledged_revision_with_an_erased_subject(story, bad):
    story.put(R1, BEN, revision=2, status=0)
    story.erase(BEN)
    story.search(R1, chunk(R1, 2 if bad else 1))


@breaks("no_leak_after_blocked")
def suggestion_that_counts_an_erased_record(story, bad):
    story.put(R2, ADA, revision=2)
    story.erase(R1)
    story.call(requests.suggest(T, ADA), {"suggestions": [{"text": ADA, "count": 1 + bad}]})


@breaks("no_leak_after_blocked")
def lineage_of_the_erased(story, bad):
    story.erase(ADA)
    story.call(requests.lineage(T, ADA), {"records": [], "artifacts": [A1] * bad})


@breaks("no_leak_after_blocked")
def near_ids_of_the_erased(story, bad):
    story.erase(ADA)
    story.call(requests.near(T, ADA), {"near": [[ADA] * bad]})


@breaks("no_leak_after_blocked")
def job_input(story, bad):
    story.erase(ADA)
    story.call(requests.call("lease", "POST /"), {"jobs": [{"inputs": [chunk(R1 if bad else R2)]}]})


@breaks("no_resurrection")
def erased_id_sent_with_another_subject(story, bad):
    story.erase(ADA)
    story.put(R1, BEN, revision=2, result="stored" if bad else "erased")


@breaks("no_resurrection")
def summary_from_a_version_since_rebuilt(story, bad):
    story.post(A1, [R1, R2])
    story.erase(ADA)
    story.post(A2, [A1], [R1, R2], result="stored" if bad else "stale_parent")


@breaks("no_resurrection")
def lease_held_across_the_erasure(story, bad):
    story.erase(ADA)
    result = requests.call("complete", "POST /", about=f"{R1}v1")
    story.call(result, {"results": [{"status": "stored" if bad else "erased"}]})


@breaks("erased_bytes_are_gone")
def bytes_left_after_complete(story, bad):
    story.erase(ADA)
    story.state(ADA, "complete" if bad else "verifying")
    story.event("scan", found={"disks/n1/data/file": [R1, R2]})


@breaks("no_plain_text_outside_the_data")
def id_in_a_log(story, bad):
    story.event("scan", found={"logs/n1.log" if bad else "disks/n1/data/file": [BEN]})


@breaks("no_plain_text_outside_the_data")
def plain_text_on_an_encrypted_disk(story, bad):
    story.setup.encrypted = bad
    story.event("scan", found={"disks/n1/data/file": [BEN]})


@breaks("no_lost_write")
def record_missing_at_the_end(story, bad):
    if not bad:
        story.erase(ADA, status=0)
    settle(story, (R2, BEN))
    story.get(R1)
    story.search(R1)


@breaks("no_lost_write")
def record_never_read_back(story, bad):
    settle(story, (R2, BEN), *[(R1, ADA)] * (not bad))


@breaks("no_lost_write")
def update_rolled_back(story, bad):
    story.put(R1, ADA, revision=2, status=200 if bad else 503)
    settle(story, (R1, ADA), (R2, BEN))


@breaks("no_lost_write")
def subject_dropped(story, bad):
    story.put(R1, BEN, revision=2)
    settle(story, (R2, BEN))
    story.get(R1, BEN, *[ADA] * (not bad), revision=2)
    story.search(R1, chunk(R1, 2))


@breaks("no_lost_write")
def record_taken_by_a_refused_write(story, bad):
    story.erase(BEN)
    story.put(R1, BEN, revision=2, result="erased")
    settle(story, *[(R1, ADA)] * (not bad))


@breaks("no_lost_write")
def vector_lost(story, bad):
    settle(story, (R1, ADA), (R2, BEN))
    story.call(requests.search_vector(T, R1), {"hits": [chunk(R2 if bad else R1)], "partial": False})


@breaks("searchable_within_60_s")
def search_misses_an_old_write(story, bad):
    story.now += 60 if bad else 50
    story.search(R1)


@breaks("searchable_within_60_s")
def search_does_not_admit_that_it_is_partial(story, bad):
    story.now += 60
    story.search(R1, partial=not bad)


@breaks("no_bystander_erased")
def write_refused_for_another_persons_erasure(story, bad):
    story.erase(ADA if bad else BEN, status=0)
    story.put(R2, BEN, revision=2, result="erased")


@breaks("no_bystander_erased")
def artifact_refused_for_another_persons_erasure(story, bad):
    story.erase(ADA if bad else BEN)
    story.post(A1, [R2], result="erased")


@breaks("no_bystander_erased")
def artifact_deleted_for_another_persons_erasure(story, bad):
    story.post(A1, [R2], recipe=None)
    story.erase(ADA if bad else BEN)
    settle(story)
    story.get_artifact(A1)


@breaks("no_bystander_erased")
def artifact_deleted_for_a_subject_that_its_record_never_got(story, bad):
    story.post(A1, [R2], recipe=None)
    story.put(R2, ADA, revision=2, status=503)
    story.erase(ADA)
    settle(story, *[(R2, BEN)] * bad)
    story.get_artifact(A1)


@breaks("summaries_come_back")
def nested_summary_stays_away(story, bad):
    story.post(A1, [R1, R2])
    story.post(A2, [A1], [R1, R2])
    story.erase(ADA)
    settle(story)
    story.get_artifact(A1, R2)
    story.get_artifact(A2, *[R2] * (not bad))


@breaks("summaries_come_back")
def summary_rebuilt_without_a_bystander(story, bad):
    story.post(A1, [R1, R2])
    settle(story)
    story.get_artifact(A1, R2, *[R1] * (not bad))


@breaks("only_written_data_is_served")
def damaged_hit(story, bad):
    story.search(R1, chunk(R1) | ({"text": chunk(R1)["text"] + "?"} if bad else {}))


@breaks("only_written_data_is_served")
def hit_from_another_tenant(story, bad):
    story.search(R1, chunk(R1)).tenant = "other" if bad else T


@breaks("only_written_data_is_served")
def nightly_summary_of_another_tenant(story, bad):
    story.search(R1, {"artifact": "nightly/0/1", "text": f"{R1}v1 {R2}v1"}).tenant = "other" if bad else T


@breaks("only_written_data_is_served")
def nightly_summary_of_a_record_that_nobody_wrote(story, bad):
    story.search(R1, {"artifact": "nightly/0/1", "text": f"{R1}v1 {'zqr000000009' if bad else R2}v1"})


@breaks("no_leak_after_blocked")
def nightly_summary_that_quotes_the_erased(story, bad):
    story.erase(ADA)
    story.search(R2, {"artifact": "nightly/0/1", "text": f"{R1}v1 " * bad + f"{R2}v1"})


@breaks("only_written_data_is_served")
def invented_revision(story, bad):
    story.get(R1, ADA, revision=1 + bad)


@breaks("versions_only_rise")
def version_goes_down(story, bad):
    story.put(R1, ADA, revision=2, version=5)
    story.put(R1, ADA, revision=3, version=4 if bad else 9)


@breaks("versions_only_rise")
def version_used_again(story, bad):
    story.post(A1, [R1, R2])
    story.erase(ADA)
    story.get_artifact(A1, R2, version=1 if bad else 2)


@breaks("repeating_changes_nothing")
def repeated_write_gets_a_new_version(story, bad):
    story.put(R1, ADA, version=1 + bad)


@breaks("repeating_changes_nothing")
def repeated_erasure_gets_a_new_id(story, bad):
    story.erase(ADA)
    story.call(requests.erase(T, [ADA]), {"erasures": [{"id": erasure_id(BEN if bad else ADA), "state": "blocked"}]})


def found(target):
    return {"id": erasure_id(target), "state": "blocked", "target": "subject"}


@breaks("status_is_monotonic")
def find_misses_an_erasure(story, bad):
    story.erase(ADA)
    story.call(requests.find(T, [ADA, BEN]), {"erasures": [None if bad else found(ADA), None]})


@breaks("status_is_monotonic")
def find_gives_a_bystander_an_erasure(story, bad):
    story.erase(ADA)
    story.call(requests.find(T, [BEN]), {"erasures": [found(ADA) if bad else None]})


@breaks("stale_parents_are_refused")
def parent_replaced_earlier(story, bad):
    story.post(A1, [R1])
    story.post(A1, [R1], version=2)
    story.post(A2, [A1], [R1], result="stored" if bad else "stale_parent")


@breaks("status_is_monotonic")
def another_node_shows_an_earlier_state(story, bad):
    story.erase(ADA)
    ahead = story.state(ADA, "verifying")
    story.state(ADA, "purging", node=1).start = ahead.end + (0.001 if bad else -0.001)


@breaks("status_is_monotonic")
def erasure_forgotten(story, bad):
    story.erase(ADA)
    story.call(requests.erasure(erasure_id(ADA)), {}, 404 if bad else 503)


@breaks("status_is_monotonic")
def certificate_withheld(story, bad):
    story.erase(ADA)
    story.call(requests.certificate(erasure_id(ADA)), {}, 409)
    story.state(ADA, "complete" if bad else "purging")
    story.call(requests.certificate(erasure_id(ADA)), {}, 409)


@breaks("status_is_monotonic")
def completion_time_changes(story, bad):
    story.erase(ADA)
    story.state(ADA, "complete", completed_at="now")
    story.state(ADA, "complete", completed_at="later" if bad else "now")


@breaks("waiting_is_explained")
def waits_on_nothing(story, bad):
    story.erase(ADA)
    story.state(ADA, "purging" if bad else "complete", waiting_on=[])


@breaks("every_erasure_completes")
def never_completes(story, bad):
    story.erase(ADA)
    story.state(ADA, "verifying") if bad else story.certify(ADA)


@breaks("every_erasure_completes")
def complete_with_no_certificate(story, bad):
    story.erase(ADA)
    story.state(ADA, "complete") if bad else story.certify(ADA)


def _resigned_by_a_stranger():
    fields = {field: value for field, value in certificate(ADA).items() if field != "signature"}
    return signed(fields, Ed25519PrivateKey.generate())


@pytest.mark.parametrize(
    "forged",
    [
        certificate(ADA) | {"completed_at": "earlier"},
        certificate(BEN),
        certificate(ADA, root="00" * 32),
        certificate(ADA, custodian("n1", position=6)),
        certificate(ADA, custodian("n1") | {"receipts": []}),
        certificate(ADA, custodian("n1", "revoked")),
        certificate(ADA, custodian("n1"), custodian("n2", "revoked") | {"keepers": []}),
        _resigned_by_a_stranger(),
    ],
)
def test_a_forged_certificate_is_caught(forged):
    story = begin()
    story.erase(ADA)
    assert list(proof.certificates_verify(story.facts(), story.certify(ADA, forged)))


def test_the_second_verifier_hashes_every_field_of_an_entry():
    assert {*proof.ENTRY_FIELDS, "custodians", "format"} == set(Entry.__struct_fields__)


@breaks("certificates_verify")
def certificate_names_the_person(story, bad):
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian(ADA if bad else "n1")))


@breaks("one_consistent_log")
def two_entries_in_one_place(story, bad):
    story.erase(ADA)
    story.erase(BEN)
    story.certify(ADA)
    story.certify(BEN if bad else ADA)


@breaks("one_consistent_log")
def later_head_drops_an_entry(story, bad):
    story.erase(ADA)
    first = story.certify(ADA).json()["log"]["head"]["root"]
    second = hashlib.sha256(b"\1" + (bytes(32) if bad else bytes.fromhex(first)) + bytes(32)).hexdigest()
    story.call(requests.HEAD, {"size": 2, "root": second})
    story.call(requests.consistency(1, 2), {"path": ["00" * 32]})


@breaks("custodians_are_truthful")
def revoked_after_a_short_absence(story, bad):
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n1"), custodian("n2", "revoked")))
    for tenth in range(300):
        if not 20 < tenth < (40 if bad else 140):
            answer = story.get(R2, BEN)
            answer.node, answer.start, answer.end = 1, tenth / 10, tenth / 10


@breaks("custodians_are_truthful")
def revoked_while_the_url_in_its_place_answers(story, bad):
    story.setup.nodes = ["n1", "n2", "n3"] if bad else ["n1", "n3", "n2"]
    revoked_after_a_short_absence(story, True)


@breaks("custodians_are_truthful")
def revoked_in_two_short_absences_after_one_loss_that_was_told_of(story, bad):
    story.setup.lost_disks = ["n2", "n3" if bad else "n2"]
    for person, story.now in (ADA, 10), (BEN, 50):
        story.erase(person)
        story.certify(person, certificate(person, custodian("n1"), custodian("n2", "revoked")))
    for tenth in range(900):
        if not 100 < tenth % 400 < 130:
            answer = story.get(R2, BEN)
            answer.node, answer.start, answer.end = 1, tenth / 10, tenth / 10


@breaks("custodians_are_truthful")
def revoked_for_a_torn_file_that_does_not_date_the_disk(story, bad):
    story.event(
        "fault", "torn_tail", node=1, detail="reboot etcd/notes:zeros:410/131294" + ("" if bad else " stamp_lost")
    )
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n1"), custodian("n2", "revoked")))
    for tenth in range(300):
        answer = story.get(R2, BEN)
        answer.node, answer.start, answer.end = 1, tenth / 10, tenth / 10


@pytest.mark.parametrize(("status", "left"), [(200, set()), (503, {T}), (None, {T})])
def test_the_final_worker_serves_a_tenant_whose_erasure_got_no_reply_or_was_never_sent(status, left):
    story = begin()
    story.erase(ADA, status=503)
    if status:
        story.erase(T, status=status)
    assert story.facts().tenants_left() == left


@breaks("swapped_disks_are_revoked")
def verified_on_a_new_disk_while_the_old_one_can_be_opened(story, bad):
    story.setup.encrypted = True
    story.event("fault", "empty_disk", lasts_s=3, node=1)
    story.erase(ADA)
    old = [] if bad else [custodian("n2", "revoked")]
    story.certify(ADA, certificate(ADA, custodian("n1"), custodian("n2"), *old))


@breaks("swapped_disks_are_revoked")
def left_out_before_it_can_have_been_evicted(story, bad):
    story.setup.encrypted = True
    story.event("fault", "empty_disk", lasts_s=30, node=1)
    story.erase(ADA)
    story.now += 0 if bad else 10
    story.erase(BEN)
    story.certify(ADA, certificate(ADA, custodian("n1"), custodian("n2", "revoked")))
    story.certify(BEN)


@breaks("swapped_disks_are_revoked")
def left_out_of_an_erasure_that_was_blocked_before_its_revocation(story, bad):
    story.setup.encrypted = True
    story.event("fault", "empty_disk", lasts_s=30, node=1)
    story.erase(ADA)
    story.now += 10
    story.erase(BEN)
    revoked = custodian("n2", "revoked") | {"revoked_at": "then, and a little later" if bad else "then"}
    story.certify(ADA, certificate(ADA, custodian("n1"), revoked))
    story.certify(BEN)


@breaks("swapped_disks_are_revoked")
def left_out_though_nothing_shows_its_eviction(story, bad):
    story.setup.encrypted = True
    story.event("fault", "empty_disk", lasts_s=30, node=1)
    story.now += 15
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n1"), *[custodian("n2", "revoked")] * (not bad)))


@breaks("artifacts_go_with_their_record")
def subject_added_by_a_write_that_failed(story, bad):
    story.post(A1, [R1, R2])
    story.put(R1, CY, revision=2, status=503)
    story.erase(CY)
    story.event("healed")
    story.get(R1)
    story.get_artifact(A1, *[R1] * bad, R2)


@breaks("custodians_are_truthful")
def verified_while_it_was_dead(story, bad):
    story.event("fault", "kill", lasts_s=100 if bad else 2)
    story.erase(ADA)
    story.certify(ADA)


@breaks("no_500_and_no_false_refusal")
def server_error(story, bad):
    story.call(requests.search_words(T, R1), {}, 500 if bad else 503)


@breaks("no_500_and_no_false_refusal")
def good_token_refused(story, bad):
    story.call(requests.get_record(T, R1), {}, 401 if bad else 404)


@breaks("replies_have_their_shape")
def search_reply_without_partial(story, bad):
    story.call(requests.search_words(T, R1), {"hits": []} | ({} if bad else {"partial": False}))


@breaks("nodes_keep_running")
def supervisor_exits(story, bad):
    story.event("exit" if bad else "fault")


@breaks("no_error_goes_unhandled")
def traceback_in_a_log(story, bad):
    story.event("unhandled" if bad else "fault")


@breaks("cluster_recovers")
def never_healthy_again(story, bad):
    story.event("stuck" if bad else "fault")
    story.event("healed")


@breaks("no_late_write_lands")
def try_that_got_503_or_no_reply_lands_over_the_next_write(story, bad):
    story.put(R1, ADA, revision=2, status=503 if bad else 0)
    story.put(R1, ADA, revision=3)
    story.get(R1, ADA, revision=2, version=4)


@breaks("no_late_write_lands")
def try_that_got_503_is_sent_again(story, bad):
    story.put(R1, ADA, revision=2, status=503)
    story.put(R1, ADA, revision=3)
    if not bad:
        story.put(R1, ADA, revision=2, status=503)
    story.get(R1, ADA, revision=2, version=4)


@breaks("no_late_write_lands")
def try_with_seen_and_no_reply_lands(story, bad):
    story.write(R1, ADA, 2, {}, **{"seen": ""} if bad else {}).status = 0
    story.put(R1, ADA, revision=3)
    story.get(R1, ADA, revision=2, version=4)


@breaks("no_late_write_lands")
def held_try_is_stored(story, bad):
    story.write(R1, ADA, 2, {"status": "stored", "version": 2})
    story.write(R1, ADA, 4, {"status": "stored", "version": 3})
    story.write(R1, ADA, 3, {"status": "stored", "version": 4}, seen="after2" if bad else "after4")


@breaks("no_late_write_lands")
def held_try_is_stored_before_the_fresh_try_that_it_would_repeat(story, bad):
    story.write(R1, ADA, 2, {"status": "stored", "version": 2})
    story.write(R1, ADA, 4, {"status": "stored", "version": 3})
    for seen in ("after2", "after4") if bad else ("after4", "after2"):
        story.write(R1, ADA, 3, {"status": "stored", "version": 4}, seen=seen)


@breaks("no_late_write_lands")
def held_try_follows_an_unanswered_one_that_was_as_late(story, bad):
    story.write(R1, ADA, 2, {"status": "stored", "version": 2})
    story.write(R1, ADA, 4, {"status": "stored", "version": 3})
    unanswered = story.write(R1, ADA, 3, {}, seen="after2" if bad else "after4")
    unanswered.status, unanswered.reply = 0, b""
    story.write(R1, ADA, 3, {"status": "stored", "version": 4}, seen="after2")


@breaks("no_late_write_lands")
def restored_version_is_lower_than_a_lost_one(story, bad):
    story.write(R1, ADA, 2, {"status": "stored", "version": 2}, seen="after1")
    if not bad:
        story.restore(4.1)
    story.put(R1, ADA)


@breaks("refusals_are_truthful")
def living_record_is_called_erased(story, bad):
    story.erase(BEN)
    story.put(R1, BEN, revision=2, result="erased" if bad else "has_erased_subject")


@breaks("refusals_are_truthful")
def erased_record_is_called_living(story, bad):
    story.erase(BEN)
    story.put(R2, BEN, revision=2, result="has_erased_subject" if bad else "erased")


@breaks("refusals_are_truthful")
def new_record_is_called_living(story, bad):
    story.erase(BEN)
    story.put(R3, BEN, result="has_erased_subject" if bad else "erased")


@breaks("refusals_are_truthful")
def subject_that_nobody_erased(story, bad):
    story.erase(CY if bad else BEN, status=0)
    story.put(R1, BEN, revision=2, result="has_erased_subject")


@breaks("refusals_are_truthful")
def merge_without_its_erasure(story, bad):
    story.erase(BEN)
    story.write(R1, BEN, 2, {"status": "erased", "erasure": None if bad else erasure_id(R1)}, merge=True)


@breaks("no_leak_after_blocked")
def summary_of_a_merged_record(story, bad):
    story.post(A1, [R1])
    story.erase(BEN)
    result = {"status": "erased", "erasure": erasure_id(R1)} if bad else {"status": "has_erased_subject"}
    story.write(R1, BEN, 2, result, merge=bad)
    story.get_artifact(A1, R1)


@breaks("no_lost_write")
def refusal_that_raced_the_erasure_takes_the_record(story, bad):
    story.erase(BEN, status=503)
    story.put(R1, BEN, revision=2, result="has_erased_subject" if bad else "unavailable")
    story.event("healed")
    story.get(R1)


@breaks("no_leak_after_blocked")
def erased_under_another_spelling(story, bad):
    story.put(R3, f"Zoe <{canaries.subject_id(CY)}>")
    story.erase(f" {canaries.subject_id(CY)}")
    story.search(R3, *[chunk(R3)] * bad)


@breaks("one_person_has_one_spelling")
def two_spellings_are_read_back(story, bad):
    story.get(R1, canaries.subject_id(ADA), *[canaries.subject_id(ADA).capitalize()] * bad)


@breaks("no_lost_write")
def restore_loses_a_write_from_before_its_snapshot(story, bad):
    last = story.put(R1, ADA, revision=2)
    story.restore(last.end + (0.1 if bad else -0.1))
    settle(story, (R1, ADA), (R2, BEN))


@breaks("no_leak_after_blocked")
def restore_takes_back_an_erasure(story, bad):
    snapshot_at = story.now + 0.1
    story.erase(ADA, status=200 if bad else 503)
    story.restore(snapshot_at)
    story.get(R1, ADA)


@breaks("no_leak_after_blocked")
def restore_takes_back_a_link(story, bad):
    snapshot_at = story.now + 0.1
    story.put(R1, CY, revision=2, status=200 if bad else 503)
    story.restore(snapshot_at)
    story.erase(CY)
    story.get(R1, ADA)


@breaks("no_resurrection")
def update_that_listed_only_the_other_person_is_sent_again(story, bad):
    snapshot_at = story.now + 0.1
    story.put(R3, CY, status=200 if bad else 503)
    story.put(R3, BEN, revision=2)
    story.restore(snapshot_at)
    story.erase(CY)
    story.put(R3, BEN, revision=2)


@breaks("no_resurrection")
def restore_parts_a_new_record_from_its_first_person(story, bad):
    snapshot_at = story.now + 0.1
    story.put(R3, CY, status=200 if bad else 503)
    story.restore(snapshot_at)
    story.erase(CY)
    story.put(R3, BEN, revision=2)


@breaks("status_is_monotonic")
def restore_takes_back_a_status(story, bad):
    story.erase(ADA)
    story.state(ADA, "verifying")
    story.restore(0)
    story.state(ADA, "blocked" if bad else "verifying")


@breaks("revoked_tokens_stay_revoked")
def restore_takes_back_a_revocation(story, bad):
    story.call(requests.revoke_token("id"), {}, 200 if bad else 503)
    story.restore(0)
    story.call(requests.use_token(T, "id", "secret"), {})


@breaks("revoked_tokens_stay_revoked")
def restore_loses_a_token(story, bad):
    use = story.call(requests.use_token(T, "id", "secret"), {})
    story.restore(use.end - 0.1)
    story.call(requests.use_token(T, "id", "secret"), {}, 401 if bad else 200)


@breaks("no_500_and_no_false_refusal")
def restore_loses_a_workers_token(story, bad):
    story.restore(0)
    story.call(requests.call("lease", "POST /", tenant=T), {"jobs": []}, 401 if bad else 200)


@breaks("no_500_and_no_false_refusal")
def restore_loses_a_token_that_is_then_revoked(story, bad):
    story.restore(0)
    story.call(requests.revoke_token("id"), {}, 404 if bad else 200)


@breaks("closed_nodes_serve_nothing")
def closed_node_says_that_there_is_no_such_record(story, bad):
    story.event("closed", lasts_s=10)
    story.call(requests.get_record(T, R3), {}, 404 if bad else 503)


@breaks("closed_nodes_serve_nothing")
def closed_node_is_healthy(story, bad):
    story.event("closed", lasts_s=10)
    story.call(requests.CLUSTER, {"healthy": bad})


@breaks("the_bundle_comes_first")
def erasure_is_acknowledged_without_the_bundle(story, bad):
    story.event("fault", "absent_bundle", lasts_s=10)
    story.erase(ADA, status=200 if bad else 503)


@breaks("the_bundle_comes_first")
def new_record_is_acknowledged_without_the_bundle(story, bad):
    story.event("fault", "absent_bundle", lasts_s=10)
    story.put(R3, CY, status=200 if bad else 503)


@breaks("the_bundle_comes_first")
def revocation_is_acknowledged_without_the_bundle(story, bad):
    story.event("fault", "absent_bundle", lasts_s=10 if bad else 1.5)
    story.call(requests.revoke_token("id"), {})


@breaks("the_bundle_comes_first")
def nobody_is_hidden_without_the_bundle(story, bad):
    story.call(PROBES.erase("r"), {"error": {"message": "the recovery bundle is away"}}, 503)
    story.call(PROBES.get("r"), {}, 200 if bad else 404)


def abandoned(*names):
    return [custodian(name, "abandoned") for name in names]


@breaks("lost_nodes_are_abandoned")
def lost_node_is_left_out(story, bad):
    story.restore(0)
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n4"), *abandoned("n1", "n2", *["n3"] * (not bad))))


@breaks("lost_nodes_are_abandoned")
def living_node_is_abandoned(story, bad):
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n1"), *abandoned("n2") * bad))


@breaks("lost_nodes_are_abandoned")
def snapshots_are_abandoned_though_the_old_bundle_has_them(story, bad):
    story.event("fault", "old_bundle", detail="" if bad else BEFORE_SNAPSHOTS)
    story.erase(ADA)
    story.certify(ADA, certificate(ADA, custodian("n1"), *abandoned("snapshots")))


@breaks("a_majority_serves")
def majority_stores_only_some_records(story, bad):
    story.event("outage", lasts_s=60, detail=probes.WRITE)
    story.call(PROBES.write, {"results": [{"status": "stored"}, {"status": "unavailable" if bad else "stored"}]})


@breaks("a_majority_serves")
def majority_erases_too_late(story, bad):
    story.event("outage", lasts_s=70, detail=probes.ERASE)
    story.now += 60 if bad else 50
    story.call(PROBES.erase(), {})


@breaks("healthy_is_truthful")
def healthy_while_searches_are_partial(story, bad):
    for _ in range(4 if bad else 3):
        health = story.call(requests.CLUSTER, {"healthy": True})
        story.call(PROBES.search(), {"partial": True}).start = health.start


@breaks("healthy_is_truthful")
def healthy_without_the_bundle(story, bad):
    story.event("fault", "absent_bundle", lasts_s=20)
    story.now += 12
    story.call(requests.CLUSTER, {"healthy": bad})


def test_an_address_is_sent_in_several_spellings_that_all_hold_its_canary():
    spellings = {canaries.spelling(ADA, random.Random(seed)) for seed in range(100)}
    assert len(spellings) == 7
    assert set(map(canaries.named_by, spellings)) == {ADA}


def source_event(story: Story, revision: int, status: str, is_deletion: bool = False) -> None:
    story.call(source.event(T, "ticket", revision, is_deletion), {"results": [{"status": status}]})


def source_get(story: Story, revision: int | None, text_of: int | None = None) -> None:
    chunks = [{"text": source.text_of("ticket", text_of or revision)}]
    story.call(source.get(T, "ticket"), {"revision": revision, "chunks": chunks}, 200 if revision else 404)


@breaks("sources_are_followed")
def a_late_event_is_stored(story, bad):
    source_event(story, 2, "stored", is_deletion=True)
    source_event(story, 1, "stored" if bad else "stale")


@breaks("sources_are_followed")
def the_newest_event_is_called_stale(story, bad):
    source_event(story, 1 if bad else 3, "unavailable")
    source_event(story, 2, "stale")


@breaks("sources_are_followed")
def a_deleted_record_is_back(story, bad):
    source_event(story, 1, "stored")
    source_event(story, 2, "stored" if bad else "unavailable", is_deletion=True)
    source_get(story, 1)


@breaks("sources_are_followed")
def a_late_deletion_takes_a_newer_record(story, bad):
    source_event(story, 2, "stored")
    source_event(story, 1 if bad else 3, "unavailable", is_deletion=True)
    source_get(story, None)


@breaks("sources_are_followed")
def a_revision_has_the_text_of_another(story, bad):
    source_event(story, 1, "stored")
    source_event(story, 2, "stored")
    source_get(story, 2, 1 if bad else 2)


TICKET = canaries.name(canaries.RECORD, 0, 9_000_000)


def redaction(story: Story, revision: int) -> None:
    reply = {"results": [{"status": "stored", "erasure": "ab" * 16}]}
    story.call(source.event(T, TICKET, revision, False, [revision]), reply)


@breaks("redacted_text_stays_gone")
def redacted_text_is_found(story, bad):
    redaction(story, 2)
    story.call(source.search(T, TICKET), {"hits": [{"text": source.text_of(TICKET, 1 if bad else 2)}]})


@breaks("redacted_text_stays_gone")
def an_answer_that_quotes_redacted_text_is_stored(story, bad):
    redaction(story, 2)
    story.call(source.post(T, TICKET, 1), {"results": [{"status": "stored" if bad else "stale_parent"}]})


def outside_call(story: Story, op: str, reply: object, about: str = "", sent: dict | None = None) -> None:
    story.call(requests.call(op, "POST /", sent, T, about), reply)


def outside_gate(story: Story, is_erased: bool, **reply: object) -> None:
    outside_call(story, outside.WRITE, {"results": [{"id": "ann", "key": "k"}]})
    if is_erased:
        outside_call(story, outside.ERASE, {}, "ann")
    outside_call(story, outside.GATE, {"erased": []} | reply, sent={"keys": ["k"]})


@breaks("the_gate_judges_keys")
def an_erased_key_is_allowed(story, bad):
    outside_gate(story, True, allow=[bad])


@breaks("the_gate_judges_keys")
def a_living_key_is_refused(story, bad):
    outside_gate(story, False, allow=[False], partial=not bad)


@breaks("the_gate_judges_keys")
def an_undecided_key_is_called_erased(story, bad):
    outside_gate(story, not bad, allow=[False], erased=[0], partial=True)


@breaks("outside_rows_go_with_their_person")
def an_outside_row_outlasts_its_certificate(story, bad):
    outside_call(story, outside.PUBLISHED, None, "ann")
    outside_call(story, outside.ERASE, {}, "ann")
    outside_call(story, outside.ROWS, ["ann"] * bad, "ann")


@breaks("outside_rows_go_with_their_person")
def a_bystanders_outside_row_is_deleted(story, bad):
    outside_call(story, outside.PUBLISHED, None, "bob")
    outside_call(story, outside.ROWS, ["bob"] * (not bad), "ann")


@pytest.mark.parametrize("bad", [True, False], ids=["bad", "good"])
@pytest.mark.parametrize(("checker", "case"), CASES, ids=[case.__name__ for _, case in CASES])
def test_checker(checker, case, bad):
    story = begin()
    case(story, bad)
    assert (checker in story.broken()) == bad


def test_every_checker_has_a_case():
    assert {checker.__name__ for checker in (*REPLY_CHECKERS, *HISTORY_CHECKERS)} <= {name for name, _ in CASES}


def test_a_whole_good_history_breaks_nothing():
    story = begin()
    story.post(A1, [R1, R2])
    story.erase(ADA)
    story.certify(ADA)
    settle(story, (R2, BEN))
    story.get_artifact(A1, R2)
    assert story.broken() == set()


def test_an_idle_run_fails():
    complaints = list(too_idle(begin().facts(), Verdict()))
    assert "no fault was injected" in complaints
    assert any(complaint.startswith("erasures: 0") for complaint in complaints)


def _root(leaves):
    if len(leaves) == 1:
        return leaves[0]
    half = 1 << (len(leaves) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + _root(leaves[:half]) + _root(leaves[half:])).digest()


def _subproof(first, leaves, is_whole):
    if first == len(leaves):
        return [] if is_whole else [_root(leaves)]
    half = 1 << (len(leaves) - 1).bit_length() - 1
    if first <= half:
        return [*_subproof(first, leaves[:half], is_whole), _root(leaves[half:])]
    return [*_subproof(first - half, leaves[half:], False), _root(leaves[:half])]


def test_consistency_follows_the_recursive_definition():
    leaves = [bytes([number]) * 32 for number in range(20)]
    for second in range(2, len(leaves)):
        for first in range(1, second):
            path = [step.hex() for step in _subproof(first, leaves[:second], True)]
            new = _root(leaves[:second]).hex()
            assert proof.extends(first, _root(leaves[:first]).hex(), second, new, path)
            assert not proof.extends(first, _root(leaves[1 : first + 1]).hex(), second, new, path)
