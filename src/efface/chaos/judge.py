"""Runs every checker over a history, and refuses to pass one that is too idle to prove anything."""

import multiprocessing
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from efface.chaos import canaries, models, source
from efface.chaos.checks import erased, kept, lasting, outside, proof, running, scans, sources, status, writes
from efface.chaos.facts import NEVER, Facts
from efface.chaos.history import BULK, CALLS, FROM_FOLDERS, UNDECIDED, BadHistory, Block, Call, History
from efface.chaos.outside import ROWS

REPLY_CHECKERS: list[Callable[[Facts, Call], Iterator[str]]] = [
    erased.no_leak_after_blocked,
    kept.searchable_within_60_s,
    kept.only_written_data_is_served,
    kept.no_search_mixes_models,
    writes.one_person_has_one_spelling,
    lasting.closed_nodes_serve_nothing,
    proof.certificates_verify,
    running.no_500_and_no_false_refusal,
]
HISTORY_CHECKERS: list[Callable[[Facts], Iterator[str]]] = [
    erased.no_resurrection,
    erased.artifacts_go_with_their_record,
    erased.erased_bytes_are_gone,
    erased.no_plain_text_outside_the_data,
    kept.no_lost_write,
    kept.no_bystander_erased,
    kept.summaries_come_back,
    kept.versions_only_rise,
    kept.repeating_changes_nothing,
    kept.stale_parents_are_refused,
    scans.scans_are_whole,
    sources.sources_are_followed,
    outside.the_gate_judges_keys,
    outside.outside_rows_go_with_their_person,
    sources.redacted_text_stays_gone,
    writes.no_late_write_lands,
    writes.refusals_are_truthful,
    status.status_is_monotonic,
    status.waiting_is_explained,
    status.every_erasure_completes,
    proof.one_consistent_log,
    proof.custodians_are_truthful,
    proof.swapped_disks_are_revoked,
    lasting.revoked_tokens_stay_revoked,
    lasting.the_bundle_comes_first,
    lasting.lost_nodes_are_abandoned,
    running.a_majority_serves,
    running.healthy_is_truthful,
    running.nodes_keep_running,
    running.no_error_goes_unhandled,
    running.cluster_recovers,
]
LEAST_EVIDENCE = {
    **{f"{op} for the erased": 20 for op in sorted(erased.READS - {"lease", "get_artifact"})},
    "cached searches": 1,
    "job inputs": 5,
    "erasures": 10,
    "records kept": 20,
    "summaries rebuilt": 3,
    "nested summaries hit": 1,
    "subjects added, then erased": 1,
    "late writes": 3,
}
_LEAST_OF_THE_FULL_LOAD = {
    "overtaken tries": 1,
    "merges": 1,
    "writes that name an erased subject": 1,
    "addresses erased": 1,
    "uses of revoked tokens": 1,
}
_SIGNS_OF_PROGRESS = "erasures", "records kept", "late writes"
_EXAMPLES = 5
_MAX_PROCESSES = 8


@dataclass
class Verdict:
    replies: int = 0
    undecided: int = 0
    evidence: Counter[str] = field(default_factory=Counter)
    faults: Counter[str] = field(default_factory=Counter)
    violations: Counter[str] = field(default_factory=Counter)
    examples: dict[str, list[str]] = field(default_factory=dict)

    def blame(self, checker: str, problems: Iterable[str]) -> None:
        for problem in problems:
            self.violations[checker] += 1
            if len(examples := self.examples.setdefault(checker, [])) < _EXAMPLES:
                examples.append(problem)

    def add(self, other: "Verdict") -> None:
        self.replies += other.replies
        self.undecided += other.undecided
        self.evidence += other.evidence
        self.violations += other.violations
        for checker, examples in other.examples.items():
            self.examples[checker] = [*self.examples.get(checker, []), *examples][:_EXAMPLES]


def read_facts(history: History) -> Facts:
    calls = (call for block in history.blocks(CALLS) for call in history.calls(block))
    return Facts(history.setup, calls, history.events())


def judge_replies(facts: Facts, calls: Iterable[Call]) -> Verdict:
    verdict = Verdict()
    for call in calls:
        if facts.closed and lasting.is_to_a_closed_node(facts, call):
            verdict.evidence["calls to closed nodes"] += 1
        if call.status in UNDECIDED:
            verdict.undecided += 1
            continue
        verdict.replies += 1
        try:
            for checker in REPLY_CHECKERS:
                for problem in checker(facts, call):
                    verdict.blame(checker.__name__, [problem])
        except (msgspec.DecodeError, KeyError) as error:
            verdict.blame("replies_have_their_shape", [f"{error!r}: {call}"])
        if call.op in erased.READS and facts.hidden_from.get(call.about, NEVER) < call.start:
            verdict.evidence[f"{call.op} for the erased"] += 1
        elif call.about in facts.records and facts.records[call.about][0].call.end < call.start - 60:
            verdict.evidence["reads of records over 60 s old"] += 1
        if b'"cached":true' in call.reply or b'"cached": true' in call.reply:
            verdict.evidence["cached searches"] += 1
    return verdict


def _evidence(facts: Facts) -> Counter[str]:
    def is_hit(artifact: str) -> bool:
        return bool(facts.stored(artifact)) and any(record in facts.hidden_from for record in facts.ancestors(artifact))

    def is_late(content: bytes, call: Call) -> bool:
        return bool(facts.erased_in(content, call.start))

    hit = list(filter(is_hit, facts.artifacts))
    outcomes = [c["outcome"] for call in facts.answered("certificate") for c in call.json()["custodians"]]
    on_disk = {canary for event in facts.events for found in event.found.values() for canary in found}
    of_records = [write for each in facts.records.values() for write in each]
    waits_s = [took_s for *_, took_s in running.served_after_s(facts) if took_s < NEVER]
    return Counter(
        {
            "erasures": len(
                facts.blocked.keys()
                - facts.redactions.keys()
                - {write.item["id"] for write in of_records if write.erasure}
            ),
            "tenants erased": sum(not canaries.in_text(target) for target in facts.blocked),
            "records kept": sum(map(facts.lasts, facts.records)),
            "summaries rebuilt": sum(map(facts.lasts, hit)),
            "nested summaries hit": sum(any(parent in facts.artifacts for parent in facts.parents(a)) for a in hit),
            "subjects added, then erased": sum(
                subject in facts.blocked and subject not in each[0].item["subjects"]
                for record, each in facts.records.items()
                for write in facts.stored(record)
                for subject in write.item["subjects"]
            ),
            "outside erasures": len(facts.by_op[ROWS]),
            "scans finished": len(scans.finished_scans(facts)),
            "stale events": sum(b'"stale"' in call.reply for call in facts.answered(source.EVENT)),
            "redactions": len(facts.blocked.keys() & facts.redactions.keys()),
            "job inputs": sum(len(job["inputs"]) for call in facts.answered("lease") for job in call.json()["jobs"]),
            "late writes": sum(
                is_late(c.sent, c) for op in ("put_records", "put_artifacts") for c in facts.answered(op)
            ),
            "late job results": sum(is_late(call.about.encode(), call) for call in facts.answered("complete")),
            "records taken without a reply": len(erased.taken_without_a_reply(facts)),
            "certificates of swapped disks": sum(1 for _ in proof.erased_during_swaps(facts)),
            "overtaken tries": sum(1 for _ in writes.overtaken_tries(facts)),
            "changes of model": len(facts.answered(models.CHANGE)),
            "merges": sum(bool(write.erasure) for write in of_records),
            "writes that name an erased subject": sum(write.status == "has_erased_subject" for write in of_records),
            "addresses erased": sum(
                t.startswith(canaries.SUBJECT) and "@" in canaries.subject_id(t) for t in facts.blocked
            ),
            "uses of revoked tokens": len(lasting.uses_of_revoked_tokens(facts)),
            "probes passed in outages": len(waits_s),
            "longest outage in ms": round(1000 * max(waits_s, default=0)),
            "health asked while a shard was silent": sum(1 for _ in running.health_during_silence(facts)),
            "writes that the restore could lose": sum(
                w.status == "stored" and facts.is_forfeit(w.call) for w in of_records
            ),
            "certificates since the restore": sum(1 for _ in lasting.certificates_since_the_restore(facts)),
            "revoked custodians": outcomes.count("revoked"),
            "live records on disk": sum(canary in facts.records and facts.lasts(canary) for canary in on_disk),
        }
    )


def too_idle(facts: Facts, verdict: Verdict) -> Iterator[str]:
    least = LEAST_EVIDENCE | (_LEAST_OF_THE_FULL_LOAD if facts.setup.full_load else {})
    if facts.setup.own_cluster and not facts.setup.encrypted:
        least["live records on disk"] = verdict.evidence["records kept"]
    if facts.closed:
        least["calls to closed nodes"] = 1
    if facts.restore:
        least["certificates since the restore"] = 1
        least["writes that the restore could lose"] = int(facts.restore.name != FROM_FOLDERS)
    for what, count in least.items():
        if verdict.evidence[what] < count:
            yield f"{what}: {verdict.evidence[what]}, and at least {count} are needed"
    if facts.setup.own_cluster and not verdict.faults:
        yield "no fault was injected"


def lacks_only_luck(path: Path) -> bool:
    """Whether a running load has been busy enough, and yet lacks evidence that comes by chance.

    It takes twice the least of that, since the last erasures undo some.
    """
    try:
        evidence = _evidence(read_facts(History(path)))
    except BadHistory:  # a block is just being written
        return True
    least = LEAST_EVIDENCE | _LEAST_OF_THE_FULL_LOAD
    is_busy = all(evidence[what] >= least[what] for what in _SIGNS_OF_PROGRESS)
    return is_busy and any(count < 2 * least.get(what, 0) for what, count in evidence.items())


# The judging processes are forked, and find the facts here instead of having them pickled.
_shared: list[tuple[History, Facts]] = []


def _judge_part(part: Block | Callable[[Facts], Iterator[str]]) -> Verdict:
    ((history, facts),) = _shared
    if isinstance(part, Block):
        return judge_replies(facts, history.calls(part))
    verdict = Verdict()
    verdict.blame(part.__name__, part(facts))
    return verdict


def judge(history: History) -> Verdict:
    facts = read_facts(history)
    verdict = Verdict(faults=Counter(event.name for event in facts.events if event.kind == "fault"))
    _shared[:] = [(history, facts)]
    processes = min(_MAX_PROCESSES, len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(processes, multiprocessing.get_context("fork")) as pool:
        parts = pool.map(_judge_part, [*HISTORY_CHECKERS, *history.blocks(CALLS), *history.blocks(BULK)])
        verdict.evidence += _evidence(facts)
        for part in parts:
            verdict.add(part)
    _shared.clear()
    verdict.blame(too_idle.__name__, too_idle(facts, verdict))
    return verdict
