# A start with `--trust-disk` took a record for an erasure that had found nothing

**Found by** a tester (a model), on real nodes, with `01_trust_takes_bystander.py`. [Another fix](trusted_start_forgets_subjects.md) brought it, and no release had it.

**How it showed.** A write that added a person got 503 and had no effect. Her erasure completed with no record, and the record was
updated. After a trusted start, even on current folders, it was gone with its summary.

**Cause.** That start gave every logged subject back, though a finished erasure has already logged each record that it took.

**Fix.** A trusted node asks its ledger up to which position every erasure has its receipts, and logs that with its start. Subjects that
were erased by then are not given back.

**A bug of that fix**, found by a tester (a model) with `02_second_backup_revives_record.py`. An erasure that runs on old folders logs no
record that they lack, and a later start from newer folders then served that record. So only the first trusted start after a subject was
logged decides, and the state lists every such start. A bare majority with an old disk did the same, as reading and then the simulation
showed. So a subject is spared only if no loss of any kind came between its entry and that start.

**Tests.** The last five in `tests/simulation/upgrades/test_trusted_folders.py`.

**Cost.** A trusted start waits until the ledger has read the node's log.

**Left.** It is one position for all tenants, as far as that node has the log. An erasure that completed after an older one that is still open
counts as open, and takes such a record. A restore and a `give-up` give every logged subject back, as before.
The simulation shows [that](failed_write_counts_after_a_loss.md).
