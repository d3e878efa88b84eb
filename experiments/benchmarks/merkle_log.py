"""Times the Merkle log on disk: leaves, appends in bursts, and certificates.

python experiments/benchmarks/merkle_log.py [LEAVES]
"""

import os
import random
import sys
import tempfile
import time

import apsw

from efface.base.config.settings import Admission
from efface.proof.certificate import issue
from efface.proof.completion import Completion, Custodian, custodians_digest, leaf
from efface.proof.custody import Clean
from efface.proof.merkle import MerkleLog
from efface.proof.receipt import Signer

BURST = 8000


def each_us(work, times):
    start_s = time.perf_counter()
    for _ in range(times):
        work()
    return (time.perf_counter() - start_s) / times * 1e6


def main(path, leaves=30_000_000):
    admission = Admission(bytes(32), 1, bytes(64))
    db, signer = apsw.Connection(path), Signer("cluster", "n1", os.urandom(32), lambda: admission, lambda _: bytes(32))
    db.pragma("journal_mode", "wal")
    db.pragma("synchronous", "normal")
    log, burst = MerkleLog(db), [os.urandom(32) for _ in range(BURST)]

    def append(some):
        with db:
            log.append(some)

    print(f"append in bursts  {each_us(lambda: append(burst), leaves // BURST) / BURST:7.2f} us a leaf")
    print(f"append alone      {each_us(lambda: append(burst[:1]), 1000):7.2f} us")
    print(f"on disk           {os.path.getsize(path) / log.size:7.2f} bytes a leaf, {log.size:,} leaves")
    nodes = [
        Custodian(n, "node", "verified", [0], [signer.receipt(n, "node", 1, [Clean(0, 9)], 0)], None, []) for n in "abc"
    ]
    done = Completion("cluster", bytes(16), "subject", 9, 0, 1, "case", [0], dict.fromkeys("abcdefghi", 9), nodes)
    digest, size = custodians_digest(nodes), log.size
    print(f"leaf              {each_us(lambda: leaf(done, digest), 10_000):7.2f} us")
    print(f"inclusion proof   {each_us(lambda: log.inclusion(random.randrange(size), size), 1000):7.0f} us")
    print(f"certificate       {each_us(lambda: issue(done, random.randrange(size), log, signer), 1000):7.0f} us")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(f"{folder}/log", *map(int, sys.argv[1:]))
