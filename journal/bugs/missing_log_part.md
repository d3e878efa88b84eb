# A snapshot was `ready` while a part of the bundle's log was missing

Found by the test that damages each kind of object in turn.

**How it showed.** A part under `entries/` was deleted. A new snapshot became `ready`, and for up to a minute every restore was refused.

**Cause.** The scrub left missing parts to the appender, which listed them only once a minute.

**Fix.** Each step of the scrub, and so the start of each snapshot, has the next write list them.

**Test.** `test_a_living_cluster_mends_it_and_can_be_restored_whole`.

**Cost.** One listing every ten seconds at most, and one for each snapshot.

## What else that test showed

`tests/simulation/snapshots/test_damaged_archive.py` and `tests/cluster/test_damaged_folders.py` flip a bit in, zero a block of, empty and
delete each kind of file. Nothing wrong was believed.

- A deleted `tail` or marker looks like an empty mount point, so it is not written again. The cluster says that it is missing.
- By hand: a node whose `node.toml` or TLS files are damaged exits, and names them or its folder. One flipped bit in `ca.pem`
  instead left it `starting`, with etcd's error in its log. A lone node that lost etcd's files or a key share waited, and was not healthy.
