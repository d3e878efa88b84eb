# Erased tenants hid an old disk

**Found by** a reviewer (a model).

**How it showed.** A disk was copied, and a record was acknowledged. Eight other tenants were written and erased whole. The copy was put back, and alone it
answered without the record.

**Cause.** The binder had the last seqnos of eight tenants, and an erased tenant has no slice to compare.

**Fix.** The binder has only the shard's last change: its tenant and seqno, and its term and ticket. Each replica notes in its manifest the term and
ticket through which it has every change. While that tenant lives its slice is compared, and afterwards the manifest.

| Option | Why not |
| --- | --- |
| Always compare the manifest | A manifest that is old or damaged was harmless, and would now lose the shard of a lone node. |
| Note the ticket only when a tenant is erased | A replica that is down then destroys that slice unread. |
| Keep the seqnos of all tenants | Every write sends the whole binder. |

**Tests.** tests/simulation/replication/test_unnoticed_old_disks.py.

**Cost.** Each sync writes 32 more bytes to the manifest, which it synced already. So a copy of a disk that is made in the midst of one sync may claim that
sync's change without having it. Each term costs one more sync on each replica.
