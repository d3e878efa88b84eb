# After `--trust-disk`, records that had gained a person were served after her erasure

**Found by** a tester (a model), on real nodes, with `02_trust_disk_gained_subject.py`.

**How it showed.** Folders were backed up, records gained a person, and the backups were started with `--trust-disk`. Her erasure,
whether it was open then or came later, completed and left those records. The bundle had every pair.

**Cause.** The door gave logged subjects back only in a shard that was loaded from a snapshot.

**Fix.** The state notes the last trusted start, and the door gives back what was logged before it. Each replica admits again the
stored records that lack such a subject, after every load and when it applies such a start (`shard/restore_subjects.py`). Until then it
neither answers, signs nor counts exactly. It keeps the seqnos: new ones would beat the newer versions of a holder that returns.

**Tests.** `tests/simulation/upgrades/test_trusted_folders.py`.

**Cost.** None in a cluster that was never started so. In one that was, every write and every load looks its records up in the log, as
after a restore, and a load does so twice. At each such start all replicas pause for that, also if the folder was current. A change of
subjects that got 503 before it counts as made, [unless its person's erasure was over](trusted_start_takes_bystander.md).

**Left.** Release 1d888f0 did not log that a start was trusted, so [the pass at the upgrade](../upgrade-pass.md) counts each of its unvouched starts as one. The script's `--spread` showed
[another bug](trusted_folders_before_a_spread.md).
