"""Lost to the key tree: a flat file with one random key for each item, kept in the bundle and rewritten by a purge.

Prints, for 1 million items in files of 8,192, the bundle's size and a purge's time at several shares erased.
"""

import os
import random
import time

import msgspec
import numpy as np

from efface.bundle.sealing import new_key, seal
from efface.snapshots.format.keytree import KeyTree

KEY_BYTES = 32

FILES, ROWS = 122, 8192


def flat(keys, rows):
    kept = np.frombuffer(keys, np.uint8).reshape(ROWS, KEY_BYTES).copy()
    kept[rows] = 0
    return kept.tobytes()


def main():
    rng, key = random.Random(1), new_key()
    for share in (0, 0.0001, 0.001, 0.01, 0.1):
        gone = [[row for row in range(ROWS) if rng.random() < share] for _ in range(FILES)]
        for name, fresh, purge in (
            ("flat", lambda: os.urandom(ROWS * KEY_BYTES), flat),
            ("tree", lambda: KeyTree.new(ROWS), KeyTree.without),
        ):
            before = [fresh() for _ in gone]
            start_s = time.process_time()
            sealed = seal(key, "keys", [purge(keys, rows) for keys, rows in zip(before, gone, strict=True)])
            print(f"{share:7.2%} erased, {name}: {len(sealed) / 1e6:7.3f} MB, {time.process_time() - start_s:.3f} s")
    tree, start_s = KeyTree.new(ROWS * FILES), time.process_time()
    size = len(msgspec.msgpack.encode(tree.keys()))
    print(f"deriving all {size / 1e6:.0f} MB of keys from a tree: {time.process_time() - start_s:.2f} s")


if __name__ == "__main__":
    main()
