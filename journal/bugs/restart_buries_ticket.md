# After a restart, a ticket was embedded as late as the import around it

**Found by** a model, by reading (K38).

**How it showed.** Behind a backlog, records of small writes are embedded first. After a restart, one that lay between two
batches of an import waited with them.

**Cause.** A write's size was taken from how many records entered a replica in one step. Loading has other steps.

**Options.** Nothing that was stored tells the calls apart: seqnos run on, and a write's mark is each item's own.

**Fix.** A record that waits to be embedded stores the size of its write if that is under 32, until it is embedded. That also
serves a replica that catches up, and a shard that the record moves to.

**Test.** `test_a_small_write_in_the_midst_of_an_import_is_embedded_first_after_a_restart`.

**Cost.** A few bytes in such a record while it waits. Records that an earlier release stored wait as before.
