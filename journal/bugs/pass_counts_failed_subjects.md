# The upgrade counted a subject whose write had failed

**Found by** a developer (a model), while writing [the pass](../upgrade-pass.md). It had no script.

**How it showed.** On three real nodes of 1d888f0, writes that added Lin to Bob's records were cut off by a crash. Five had been logged, and none
stored. Two nodes started alone, the third followed, and the cluster was upgraded. Lin's erasure then took those five records.

**Cause.** That release logged a start with a bare majority just like one with `--trust-disk`, after which the logged subjects must be given back.
The pass took every such start for the second kind.

**Fix.** `--trust-disk` always made the disk's stamp leap by 2^32, in every release, and a bare majority never did. A first start leaps once,
and later releases log the stamp at each start. So a node whose stamp has leapt only once was never trusted, and the survey leaves its
starts out, unless a replica was revoked before it had been merged. If a start is in doubt, the pass first waits up to five minutes for all nodes' stamps.

**Not chosen.** Hiding the doubtful records until the operator decides. The operator sees only digests, and seldom knows which write failed.

**Tests.** `test_a_subject_that_no_record_has_counts_only_after_a_start_on_the_operators_word`. The real run above now keeps all records, also
when one node is upgraded late, and the same run with old folders and `--trust-disk` still erases all of Lin's.

**Cost.** One more reading of the log at such an upgrade, and that wait, in which no receipt is signed.

**Later fix.** A stamp also leaps when a disk is found old or empty, and a node that is away or has left logs none. The survey now allows one more leap for each
change of disk that the log shows for certain, and takes the missing stamps from the bundle's tail. Tests: the two that begin with `test_that_holds_though` in
`tests/simulation/upgrades/test_upgrade_pass.py`. Such an upgrade now also waits until it can read the bundle.

**Left.** With `encrypt=false`, or under the first release, a change of disk was logged just like the leaving of a fork, which makes no stamp leap. Counting
it could take a start on the operator's word for a sound one, and an erasure would then miss a record. So such a node's starts count as before, as do those of a node
whose stamp leapt twice in one change. That is [a limit](../limits.md#a-last-review). After a true `--trust-disk` nothing can tell a failed write from a lost one.
