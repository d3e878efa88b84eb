"""Which entries of the control log complete an erasure, and whom its certificate then lists."""

import apsw
import pytest

from efface.base.config.settings import Member
from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.erasure.ledger import Ledger, Tally
from efface.erasure.ledger_store import STATES, LedgerStore, decode_proof
from efface.proof.receipt import Receipt

NODES = ("n1", "n2", "n3")
ERASE = c.Erase(b"t", b"sealed", bytes(16), b"\0", None, "admin")


class Log:
    """Three nodes with one shard and a recovery bundle, and one erasure."""

    def __init__(self):
        self.state = ClusterState()
        self.ledger = Ledger(self.state, Tally(), LedgerStore(apsw.Connection(""), "cluster"))
        self.append(c.Found([Member(name, "127.0.0.1", 7000) for name in NODES], list(NODES), 1, b"admin"))
        self.append(*(c.Restarted(name, 1, False) for name in NODES), c.ClaimBundle("origin", 1))
        self.append(*(c.Deal(f"node/{name}/1", 0, NODES, 2, (b"1", b"2", b"3")) for name in NODES))
        self.append(c.PutTenant(b"t", b"sealed", 1, 8), ERASE)
        self.erased_at = self.state.position

    def append(self, *commands):
        for command in commands:
            self.state.position += 1
            self.state.apply(command)
            self.ledger.apply(c.Entry(c.FORMAT, self.state.position, b"", 0, 0, [command]), command)

    def sign(self, *nodes, behind=0, shard=0, incarnation=1, boot=1):
        for node in nodes:
            receipt = Receipt("cluster", node, "node", incarnation, self.erased_at - behind, [shard], 0, b"", b"", b"")
            self.append(c.Receipted(receipt, boot))

    def bundle(self):
        self.append(c.Bundled(self.state.position))

    @property
    def status(self):
        return STATES[self.ledger.book.db.execute("SELECT state FROM batches").get]

    @property
    def outcomes(self):
        _, custodians = decode_proof(self.ledger.book.db.execute("SELECT shards_and_custodians FROM proofs").get)
        return {custodian.name: custodian.outcome for custodian in custodians}


@pytest.fixture
def log():
    return Log()


def sign_and_then(command):
    return lambda log: (log.sign("n3"), log.append(command))


NO_RECEIPT = {
    "it is silent": lambda log: None,
    "it signs for an earlier position": lambda log: log.sign("n3", behind=1),
    "it signs for another shard": lambda log: log.sign("n3", shard=1),
    "it signs as another incarnation": lambda log: log.sign("n3", incarnation=2),
    "it signed before its last start": lambda log: (log.append(c.Restarted("n3", 2, False)), log.sign("n3")),
    "it signs, and comes back on an old disk": sign_and_then(c.Restarted("n3", 2, True)),
    "it signs, and its replica turns suspect": sign_and_then(c.Suspect(0, "n3")),
    "it signs while its key also opens a disk that is elsewhere": lambda log: (
        log.append(c.Restarted("n3", 2, True, stray_key=True)),
        log.sign("n3", boot=2),
    ),
    "it has left the shard, and still holds its replica": lambda log: log.append(
        c.Configure(0, log.state.shards[0].epoch, "n1", ("n1", "n2"), (), ())
    ),
    "it is revoked, and its key is not destroyed yet": lambda log: log.append(c.Revoke("n3", 1)),
    "it signs after it is revoked": lambda log: (log.append(c.Revoke("n3", 1)), log.sign("n3")),
}


@pytest.mark.parametrize("case", NO_RECEIPT)
def test_an_erasure_waits_for_a_custodian_if(log, case):
    NO_RECEIPT[case](log)
    log.sign("n1", "n2")
    log.bundle()
    assert log.status == "blocked" and log.ledger.proven_through < log.erased_at


@pytest.mark.parametrize("restarts", [False, True])
def test_the_last_receipt_completes_it_once_the_bundle_has_that_entry(log, restarts):
    log.sign("n3")
    log.append(*[c.Restarted("n3", 2, False)] * restarts)
    log.sign("n1", "n2")
    log.append(c.Bundled(log.state.position - 1))
    assert log.status == "blocked" and log.ledger.proven_through >= log.erased_at
    log.bundle()
    assert (log.status, log.outcomes) == ("complete", dict.fromkeys(NODES, "verified"))


def test_a_revoked_node_is_listed_once_a_majority_has_destroyed_its_key(log):
    log.sign("n1", "n2")
    log.append(c.Revoke("n3", 1))
    for keeper, status in ("n1", "blocked"), ("n2", "complete"):
        log.append(c.Swept(keeper, log.state.position))
        log.bundle()
        assert log.status == status
    assert log.outcomes == {"n1": "verified", "n2": "verified", "n3": "revoked"}


@pytest.mark.parametrize(
    ("stages", "statuses"),
    [
        (["purging", "verifying"], ["purging", "verifying"]),
        (["verifying", "purging"], ["verifying", "verifying"]),
    ],
)
def test_its_status_moves_only_forward_and_only_once_the_bundle_has_the_entry(log, stages, statuses):
    for stage, status in zip(stages, statuses, strict=True):
        before = log.status
        log.append(c.Progress(stage, log.erased_at))
        assert log.status == before
        log.bundle()
        assert log.status == status


@pytest.mark.parametrize("command", [ERASE, c.Suspect(0, "n1"), c.Restarted("n1", 2, True), c.Progress("purging", 99)])
def test_nothing_takes_a_completion_back(log, command):
    log.sign(*NODES)
    log.bundle()
    log.append(command)
    log.bundle()
    assert (log.status, log.ledger.book.size, log.ledger.book.merkle.size) == ("complete", 1, 1)


def test_a_drill_completes_the_erasures_that_waited_for_a_store(log):
    log.append(c.SetCustodian("db", b"1", b"", {b"t": b"sealed"}, 0, "admin"))
    log.sign(*NODES)
    assert log.ledger.outside.holds_any
    log.append(c.Restored([Member("d1", "127.0.0.1", 7000)], ["d1"], b"admin", "", [], "", drill=True))
    log.append(c.Restarted("d1", 1, False))
    log.bundle()
    assert log.status == "complete"
