import hashlib
import random

import apsw
import pytest

from efface.proof.merkle import MerkleLog, extends, includes, leaf_hash


def rfc_root(leaves):
    if len(leaves) == 1:
        return leaves[0]
    split = 1
    while split * 2 < len(leaves):
        split *= 2
    return hashlib.sha256(b"\1" + rfc_root(leaves[:split]) + rfc_root(leaves[split:])).digest()


def filled(size):
    leaves, log, rng = [leaf_hash(b"%d" % n) for n in range(size)], MerkleLog(apsw.Connection("")), random.Random(size)
    while (held := log.size) < size:
        assert log.append(leaves[held : held + rng.choice([0, 1, 7, 32, 700])]) == held
    return leaves, log


def test_the_roots_of_certificate_transparency():
    entries = ["", "00", "10", "2021", "3031", "40414243", "5051525354555657", "606162636465666768696a6b6c6d6e6f"]
    log = MerkleLog(apsw.Connection(""))
    assert log.root(0).hex().startswith("e3b0c44298fc1c14")
    log.append([leaf_hash(bytes.fromhex(entry)) for entry in entries])
    assert log.root(1).hex().startswith("6e340b9cffb37a98")
    assert log.root(8).hex() == "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"


def test_every_proof_of_small_logs():
    leaves, log = filled(70)
    roots = {size: rfc_root(leaves[:size]) for size in range(1, 71)}
    for size, root in roots.items():
        assert log.root(size) == root
        for index in range(size):
            assert includes(root, size, index, leaves[index], log.inclusion(index, size))
            assert extends(roots[index + 1], index + 1, root, size, log.consistency(index + 1, size))


def test_proofs_across_tiers_and_their_forgeries():
    leaves, log = filled(33_000)
    rng, wrong = random.Random(1), leaf_hash(b"wrong")
    for size in (1023, 1024, 1025, 32_768, 33_000):
        root = log.root(size)
        assert root == rfc_root(leaves[:size])
        for index in rng.sample(range(size - 1), 20):
            old, path, proof = log.root(index + 1), log.inclusion(index, size), log.consistency(index + 1, size)
            assert includes(root, size, index, leaves[index], path)
            assert extends(old, index + 1, root, size, proof)
            assert not includes(root, size, index + 1, leaves[index], path)
            assert not includes(root, size, index, wrong, path)
            assert not extends(wrong, index + 1, root, size, proof)
            assert not extends(old, index + 1, wrong, size, proof)
            for bad in (path[:-1], [*path, wrong], [wrong, *path[1:]], []):
                assert not includes(root, size, index, leaves[index], bad)
            for bad in (proof[:-1], [*proof, wrong], [wrong, *proof[1:]], []):
                assert not extends(old, index + 1, root, size, bad)


def test_an_append_goes_with_its_transaction():
    db = apsw.Connection("")
    log = MerkleLog(db)
    log.append([leaf_hash(b"kept")])
    with pytest.raises(KeyError), db:
        log.append([leaf_hash(b"lost")] * 100)
        raise KeyError
    assert (log.size, log.root(1)) == (1, leaf_hash(b"kept"))


def test_ranges_outside_the_log_are_refused():
    _, log = filled(5)
    for ask in (lambda: log.root(6), lambda: log.inclusion(5, 5), lambda: log.consistency(4, 3)):
        with pytest.raises(ValueError, match="5 entries"):
            ask()
