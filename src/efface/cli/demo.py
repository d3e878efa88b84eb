"""`efface demo`: one erasure from start to finish on a real, throw-away cluster. It checks whatever it says."""

import json
import signal
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import NoReturn, TypeVar

import click
import numpy as np

from efface.api.schemas import Hits, Job, StoredArtifact
from efface.base.config import trust
from efface.base.signals import stop_signals
from efface.cli.exits import Exit, Stop
from efface.cli.output import say, table
from efface.client import Artifact, Chunk, Client, Erasing, Parent, Record, pack_vector
from efface.node.local import LocalCluster
from efface.proof import check
from efface.proof.documents import Certificate

T = TypeVar("T")

TENANT = "acme"
NAME = "Ada"
PERSON = "ada@example.com"
PHRASE = "refund for Ada"
TICKETS = {
    "billing": [
        "Ada was charged twice and wants a refund to her card ending 4242.",
        "Ben cannot find the invoice for March.",
        "Chen asks for a refund of the yearly plan.",
    ],
    "delivery": [
        "Dara reports a parcel that arrived damaged.",
        "Ada moved to 12 Harbour Street and needs the parcel sent there.",
        "Emil wants the delivery moved to Friday.",
    ],
}
SUMMARIES = [*TICKETS, "all-topics"]
# No built-in worker takes this recipe, so the demo can hold its job back.
SLOW_RECIPE = "slow-translation"
PATIENCE_S = 60


@click.command()
def demo() -> None:
    """Show an erasure from start to finish on a throw-away cluster of three nodes."""
    started = time.monotonic()
    for number in stop_signals():
        signal.signal(number, _interrupt)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="efface-demo-"))) / "cluster"
        _step("Start three nodes, each with its own processes, sockets and encrypted files")
        cluster = stack.enter_context(LocalCluster(folder, nodes=3, shards=3, purge_interval_s=1, workers=1, stores=1))
        cluster.wait_healthy()
        _note("  ".join(cluster.urls))
        client = stack.enter_context(Client(cluster.client_toml))
        nodes = [stack.enter_context(Client(cluster.client_toml, urls=[url])) for url in cluster.urls]
        Story(client, nodes).tell(folder / "cluster.pub")
    say()
    say(f"Every step held, in {time.monotonic() - started:.0f} s. The cluster is stopped and its files are deleted.")


def _interrupt(*_: object) -> NoReturn:
    # A second Ctrl-C must not cut the clean-up short.
    for number in stop_signals():
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt


class Story:
    def __init__(self, client: Client, nodes: list[Client]) -> None:
        self._client, self._nodes = client, nodes
        random = np.random.default_rng(1)
        self._records = [
            Record(
                f"{topic}-{number}",
                [f"{text.split()[0].lower()}@example.com"],
                [Chunk(text, pack_vector(random.normal(size=64)))],
                suggest=[f"{'refund' if topic == 'billing' else 'parcel'} for {text.split()[0]}"],
            )
            for topic, texts in TICKETS.items()
            for number, text in enumerate(texts, 1)
        ]
        self._hers = [record for record in self._records if PERSON in record.subjects]

    def tell(self, cluster_key: Path) -> None:
        self._load()
        versions = self._summarise()
        job, snapshot = self._leave_copies_behind()
        self._find_her()
        erasing = self._erase()
        self._replay(job, erasing, snapshot)
        self._show_rebuilt(versions)
        self._verify(erasing.ids[0], cluster_key)

    def _load(self) -> None:
        _step("Load support tickets")
        results = self._client.put_records(TENANT, self._records)
        _require(all(result.status == "stored" for result in results), "every ticket is stored")
        for record in self._records:
            _note(f"{record.id:11} {record.chunks[0].text}")

    def _summarise(self) -> dict[str, int]:
        _step("Build a summary of each topic, and a summary of those")
        for topic in TICKETS:
            parents = [Parent(record=record.id) for record in self._records if record.id.startswith(topic)]
            self._client.put_artifacts(TENANT, [Artifact(topic, "summary", parents, recipe="summary")])
        parents = [Parent(artifact=topic, version=self._summary(topic).version) for topic in TICKETS]
        self._client.put_artifacts(TENANT, [Artifact(SUMMARIES[-1], "summary", parents, recipe="summary")])
        summaries = [self._summary(name) for name in SUMMARIES]
        for summary in summaries:
            _note(f"{summary.id:11} version {summary.version}: {summary.text}")
        return {summary.id: summary.version for summary in summaries}

    def _leave_copies_behind(self) -> tuple[Job, str]:
        _step(f"Let two copies of {NAME}'s data out of sight: a slow worker's input, and a snapshot")
        translation = Artifact("translation", "translation", [Parent(record=self._hers[0].id)], recipe=SLOW_RECIPE)
        self._client.put_artifacts(TENANT, [translation])
        job = _eventually(lambda: self._client.lease_jobs([SLOW_RECIPE], lease_s=600), "a job is offered")[0]
        _require(NAME in job.inputs[0].text, "the job holds her ticket")
        _note(f"the worker holds: {job.inputs[0].text}")
        snapshot = self._client.create_snapshot()
        _require(snapshot.state == "ready", "the snapshot is taken")
        _note(f"snapshot {snapshot.id} is ready")
        return job, snapshot.id

    def _find_her(self) -> None:
        _step(f"Find {NAME} through every read path, on every node")
        _eventually(lambda: all(all(self._look(node).values()) for node in self._nodes), "every path finds her")
        self._show_paths(expected=True)
        _eventually(lambda: all(self._by_vector(node).cached for node in self._nodes), "every node has cached her")

    def _erase(self) -> Erasing:
        _step(f"Erase {PERSON}")
        reach = self._client.lineage(TENANT, subject=PERSON)
        _require(set(SUMMARIES) <= set(reach.artifacts), "the preview reaches every summary")
        _note(f"this will take {', '.join(sorted(reach.records))} and, derived, {', '.join(sorted(reach.artifacts))}")
        started = time.monotonic()
        erasing = self._client.erase(TENANT, PERSON, reference="CASE-1")
        _note(f"blocked in {(time.monotonic() - started) * 1000:.0f} ms; the very next reads give:")
        self._show_paths(expected=False)
        return erasing

    def _replay(self, job: Job, erasing: Erasing, snapshot: str) -> None:
        _step("Try to bring her back")
        (status,) = self._client.complete_jobs([{"token": job.token, "outputs": [{"text": job.inputs[0].text}]}])
        _require(status != "stored", "the late result is refused")
        _note(f"the slow worker hands in its result: refused ({status})")
        results = self._client.put_records(TENANT, self._hers)
        _require(all(result.status == "erased" for result in results), "the late write is refused")
        _note("a queue delivers her tickets again: refused (erased)")
        try:
            erasing.wait(PATIENCE_S)
        except TimeoutError as error:
            raise Stop(Exit.FAILED, f"the demo failed: {error}") from error
        _require(self._client.rebuild(snapshot).state == "done", "the replicas are rebuilt from the snapshot")
        for node in self._nodes:
            _require(not any(self._look(node).values()), "she stays gone after the rebuild")
            kept = [record for record in self._records if node.get_record(TENANT, record.id)]
            _require(len(kept) == len(self._records) - len(self._hers), "the other tickets are kept")
        _note("every replica is rebuilt from the old snapshot: she stays gone, and the other tickets are there")

    def _show_rebuilt(self, old_versions: dict[str, int]) -> None:
        _step("Read the summaries, which were rebuilt without her")
        for name in SUMMARIES:
            summary = self._summary(name)
            is_rebuilt = summary.version > old_versions[name] and summary.text != "" and NAME not in summary.text
            _require(is_rebuilt, f"the summary {name} is rebuilt without her")
            _note(f"{summary.id:11} version {summary.version}: {summary.text}")

    def _verify(self, erasure_id: str, cluster_key: Path) -> None:
        _step("Verify the certificate offline, with only the cluster's public key")
        key = trust.decode(cluster_key.read_bytes())
        certificate = self._client.certificate(erasure_id)
        _require(PERSON not in json.dumps(certificate), "the certificate does not name her")
        _require(_is_valid(certificate, key), "the certificate is valid")
        _note(f"erasure {erasure_id}: valid, and it does not name her")
        _note("custodians: " + ", ".join(f"{c['name']} {c['outcome']}" for c in certificate["custodians"]))
        removed = (f"{kind.replace('_', ' ')} {count}" for kind, count in certificate["removed"].items() if count)
        _note(f"over all replicas: {', '.join(removed)}")
        forged = certificate | {"custodians": certificate["custodians"][1:]}
        _require(not _is_valid(forged, key), "a changed certificate is rejected")
        _note("a copy with one custodian left out: rejected")

    def _look(self, node: Client) -> dict[str, bool]:
        """Whether each read path shows her."""
        ticket = self._hers[0]
        vector = ticket.chunks[0].vector

        def shows(found: Hits) -> bool:
            _require(not found.partial, "a search is answered in full")
            return any(NAME in hit.text for hit in found.hits)

        def tells(name: str) -> bool:
            summary = node.get_artifact(TENANT, name)
            return summary is not None and NAME in summary.text

        return {
            "vector search": shows(self._by_vector(node)),
            "the same again (cache)": shows(self._by_vector(node)),
            "keyword search": shows(node.search(TENANT, "Harbour Street")),
            "both together": shows(node.search(TENANT, "refund", vector=vector)),
            "filter by person": shows(node.search(TENANT, vector=vector, subject=PERSON)),
            "search of summaries": shows(node.search(TENANT, vector=vector, kinds=["summary"])),
            "autocomplete": any(s.text == PHRASE for s in node.suggest(TENANT, "refund").suggestions),
            "ticket by id": node.get_record(TENANT, ticket.id) is not None,
            "summary by id": tells(SUMMARIES[0]),
            "summary of summaries": tells(SUMMARIES[-1]),
        }

    def _by_vector(self, node: Client) -> Hits:
        return node.search(TENANT, vector=self._hers[0].chunks[0].vector, kinds=["chunk"])

    def _show_paths(self, expected: bool) -> None:
        looks = [self._look(node) for node in self._nodes]
        rows = [[path, *("found" if look[path] else "gone" for look in looks)] for path in looks[0]]
        for line in table(["", *(f"n{number}" for number in range(1, len(looks) + 1))], rows).splitlines():
            _note(line)
        as_expected = all(found == expected for look in looks for found in look.values())
        _require(as_expected, f"{'every' if expected else 'no'} read path finds her")

    def _summary(self, name: str) -> StoredArtifact:
        return _eventually(lambda: self._client.get_artifact(TENANT, name), f"the summary {name} is built")


def _is_valid(certificate: dict[str, object], key: trust.Trust) -> bool:
    try:
        check.check(check.parse(json.dumps(certificate).encode(), Certificate), key)
    except check.Invalid:
        return False
    return True


def _eventually(attempt: Callable[[], T | None], claim: str) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        _require(time.monotonic() < deadline, f"{claim} within {PATIENCE_S} s")
        time.sleep(0.1)
    return result


def _require(holds: bool, claim: str) -> None:
    if not holds:
        raise Stop(Exit.FAILED, f"the demo failed: it is not true that {claim}")


def _step(title: str) -> None:
    click.secho(f"\n{title}", bold=True)


def _note(text: str) -> None:
    say(f"  {text}")
