# A start with `--trust-disk` took a record for an erasure that had found nothing

**Found by** a tester (a model), on real nodes, with `01_trust_takes_bystander.py`. [Another fix](trusted_start_forgets_subjects.md) brought it, and no release had it.

**How it showed.** A write that added a person got 503 and had no effect. Her erasure completed with no record, and the record was
updated. After a trusted start, even on current folders, it was gone with its summary.

**Cause.** That start gave every logged subject back, though a finished erasure has already logged each record that it took.

**Fix.** A trusted node asks its ledger up to which position every erasure has its receipts, and logs that with its start. Subjects that
were erased by then are not given back. Those erasures now rest on their logged records alone, so a primary logs none until it has
its own subjects back. Without that, a second start from the same folders brought a record back in the simulation.

**Tests.** The last three in `tests/simulation/test_trusted_folders.py`.

**Cost.** A trusted start waits until the ledger has read the node's log.

**Left.** It is one position for all tenants, as far as that node has the log. An erasure that completed after an older one that is still open
counts as open, and takes such a record. A restore and a `give-up` give every logged subject back, as before.
