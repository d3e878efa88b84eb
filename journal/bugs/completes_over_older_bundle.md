# An erasure completed over an older bundle that held her keys

**Found by** a tester (a model), with the script `completes_over_older_bundle`.

**How it showed.** The snapshots had signed for an erasure, which waited only for an outside store. An older copy of the bundle was
put in place, and the store confirmed. A tenth of a second later the certificate called the snapshots `verified`, while the keys that
their purge had destroyed were back.

**Cause.** A receipt is about one head, and nothing looked at the head between the receipt and the completion. Once the leader noticed,
it took back only the receipts of erasures that were still open, and [its purge of the others](old_bundle_holds_erased_keys.md) was not verified.

**Fix.** The node that is about to show a completion reads the head, which now has its version in plain, and goes on only if that is
no lower than the logged one. From the entry that reports an old head, the ledger shows nothing until the parts of the waiting erasures' shards have been purged
again and verified. That half is in the ledger because the leader raises the version of an old head as it opens it, so a look alone would
race with the leader. If damage keeps a part from being verified, the purge is repeated once a new snapshot has replaced it.

**Not chosen.** Opening the proven erasures again. A restore must replay the same leaves, and held erasures have already given their
keys to outside stores.

**Tests.** The last three of `tests/simulation/bundle/test_older_heads.py`, and on real nodes `tests/snapshots/test_older_bundle.py`.

**Cost.** One read of the head for each batch of completions. After an old head, no erasure completes until those parts are verified,
which takes a new snapshot if that head lists files that are gone. The head and `ArchiveOutdated` gain a field, and the log a command.

**What no fix can reach.** A bundle can be put back after the last look, as it can after the certificate. The cluster then purges it again.

**Left.** An erasure that waits for that purge is shown with its earlier receipt if the cluster is restored first. So is one whose
archive is abandoned before the leader has seen the old head. If it has, the certificate lists the archive as abandoned too.
