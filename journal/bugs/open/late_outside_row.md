# A stalled publisher's row lands after the certificate

Found by a tester (a model). It is what is left of the script `outside_rows_outlive_certificate`.

**How it shows.** A publisher has its keys, stalls past the certificate, writes, and dies before it asks the gate. The gate
hides the row, and the next check deletes it.

**Cause.** Only the store can refuse that write. The cluster does not know of the publisher, so it does not wait.

**Tried and failed.** On OpenSearch 3.5, a final pipeline with the erased keys did refuse such a document. But a bulk update
with an erased key passed it, and it damaged living documents as they were written: `12345678901234567.89` was stored as
`1.2345678901234568E16`.

**Tried, and unfinished.** A publisher can write a placeholder, ask the gate, and then write the content on condition of the placeholder's `_seq_no`.
On a real server, [the shard refused that content](../../../experiments/fenced_put.patch) after the certificate. But the placeholder itself can land late.
With its lineage it names her, and without that the purger takes it for a faulty row. The purger would need a rule for placeholders, and there was no time
to write one, so the adapter has no such `put`.

**Valkey cannot refuse it.** Without a module, nothing runs before a plain `HSET`, and an ACL cannot look at values.

**Not tried.** A tester (a model) pointed out that this shows no impossibility, and named two ways.

- An `OpenSearchIndex.put`, like `ValkeyCache.put`, could name a pipeline for its own request. `efface-label` already carries
  long numbers through one unharmed, and other writes would not be touched.
- `publish` could open a publication with its keys, and close it at the gate. An erasure would wait for an open one, as it
  does for a dead purger, or its certificate would name it. That would end the false proof in all stores, though not the late write.

[The limits](../../limits.md#a-late-row-lands-after-the-certificate) argue that nothing can help the programs of today.

**Test.** `test_no_late_row_lands_in_an_outside_store_after_the_certificate`, which is expected to fail.
