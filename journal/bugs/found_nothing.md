# A certificate said that nothing was found of a person who had data

Found by testers (models), with the scripts `restore_certifies_nothing_found` and `found_nothing_after_tenant_left`.

**How it showed.** The cluster was lost after the snapshots had been purged and before the bundle had the receipts. Or
a person and then her tenant were erased, and all nodes were killed before the purge. Her erasure completed with
`found: false`, and the report said that her id might be mistyped.

**Cause.** A replica that could not count reported nothing, and that was taken for zero.

**Fix.** A receipt says, for each shard, after which position its replica was in sync at every erasure. An erasure for
which some shard has no such witness completes with `at_least`, in the status, the certificate and its leaf. If it also
counted nothing, `found` is null, and `efface verify` and the report say that the amount is unknown. So it is for a person
who is erased after her whole tenant.

**Options.** Making the archive wait for the bundle would mend the first case, but not records that were written after
the snapshot, nor a shard that is given up. Commit 9481f4a read an erased tenant's files at a start to count them, which
mends only the second, and keeps the bytes longer. Neither makes zero trustworthy.

**Tests.** `tests/simulation/proof/test_counts.py`.

**Cost.** A count is marked as a lower bound whenever all of a shard's replicas restart before they sign, even if it is
right. An earlier release's `efface verify` rejects a certificate with the new field. Entries of earlier formats never
set it, so their leaves keep their hashes.
