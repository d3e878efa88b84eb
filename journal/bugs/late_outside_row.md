# A stalled publisher's row lands after the certificate

Found by a tester (a model). It is what is left of the script `outside_rows_outlive_certificate`.

**How it shows.** A publisher has its keys, stalls past the certificate, writes, and dies before it asks the gate. The gate
hides the row, and the next check deletes it.

**Cause.** Only the store can refuse that write. The cluster does not know of the publisher, so it does not wait.

**Tried and failed.** On OpenSearch 3.5, a final pipeline with the erased keys did refuse such a document. But a bulk update
with an erased key passed it, and it damaged living documents as they were written: `12345678901234567.89` was stored as
`1.2345678901234568E16`.

**Tried, and dropped.** A publisher can write a placeholder, ask the gate, and then write the content on condition of the placeholder's `_seq_no`.
On a real server, [the shard refused that content](../../experiments/fenced_put.patch) after the certificate. But the placeholder itself can land late.
With its lineage it names her, and without that the purger takes it for a faulty row. It would also replace a living document, which a crash would then lose.

**Fixed for `OpenSearchIndex.put`.** It finds or makes an alias with a random name, asks the gate, and writes through that alias with `require_alias`.
The purger removes all such aliases before it reads for a task that has keys. So either the gate refuses the keys, or the server refuses the write.
No pipeline touches the document, and nothing is left that names her. A bystander's `put` that meets a removal asks the gate again.
The test is `test_no_put_of_an_erased_row_lands_after_the_certificate`.

It costs one more call to the store and one to the gate for each `put`, and two changes of OpenSearch's cluster state for each batch of tasks. None was timed.
The server resolves the alias when the request arrives, so a write that then stalls inside it can still land. So can one whose alias was restored from
a snapshot, or stayed on an index that was read-only during the purge. The checks after each receipt therefore remain.

**Valkey cannot refuse it.** Without a module, nothing runs before a plain `HSET`, and an ACL cannot look at values.

**Not tried.** A tester (a model) proposed that `publish` open a publication with its keys, and close it at the gate. An erasure would wait for an open one, or
its certificate would name it. That would end the false proof in all stores, though not the late write. Each `publish` would need two durable writes,
and a publisher that dies would hold its records' erasures until an operator gave it up.

[The limits](../limits.md#a-late-row-lands-after-the-certificate) argue that nothing can help the programs of today.

**The proof now says so.** `efface verify`, the report and the console say that a store is covered as of its receipt, and later only for fenced writes.

**Test.** `test_a_plain_write_after_the_certificate_is_hidden_and_goes_at_the_next_check` in `tests/outside/test_late_rows.py`, and
`test_a_store_is_covered_as_of_its_receipt` in `tests/proof/test_outside.py`.

Schedule 1288 of `./dev soak` at d31fac02 met this with a store in memory. A row was written three seconds after its keys were given, and the
cluster then answered nothing for 80 s. `publish` raised `Unavailable` and left the row, which the gate hid, and the erasure was complete.
