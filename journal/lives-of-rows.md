# Rows of a deleted record, and rows of the next

## The problem

A record kept its key through a deletion, so only revisions could tell its old rows from its new ones. Testers (models) showed
six results: the gate showed deleted text again, such rows stayed and were shown for good, a new row with a low revision was deleted, also after a
restore, a Valkey entry that was published again was deleted, and a sweep revived a deleted record.

## The rule

A key names the record's *life*, which rises when the record is written after a deletion. The gate allows only the present life. A sweep sends
each row's key with its registration, and `shard/writes/lives.py` places the row:

- It is deleted only if revisions show that it is older than the deletion, or if the record is still deleted.
- It is shown only if its key or its revision shows that it is newer. A row with no key, of a living record, counts as new.
- Otherwise it stays hidden, the purger names it, and erasures still take it.

## Options

| Option | Why not |
| --- | --- |
| Delete every row with a key of an earlier life. | An upsert that leaves the keys out gives new text an old key. Whether that text outlived the purger would depend on when the last sweep ran. |
| Put the life into the birth's 32 bits. | A task lists every key that a record may have had, so one record that is often revived would multiply all of its tenant's tasks. |
| Log each revival, so that tasks can list exact keys. | A write of the control log and the bundle for each, and a table in the ledger. |
| Use the deletion's version as the life. | After a restore, a source that repeats its events would arrive at another life, and hide sound rows. A count arrives at the same one. |
| Never delete a row whose key the gate allows. | A deletion that arrives after the next write would then leave its rows for good. |

So the life is a suffix, and tasks and bars go by the stem before it. A purger written for 0.2.0 looks for exact keys, and would attest a row with a suffix.
Such a purger gives no fingerprint, and receipts with none are refused from a tenant's first custodian that has one. Until then
[the log has the tenant's highest life](bugs/revived_key_without_fingerprint.md), and tasks list each life's key.

A loss can take a revival, so a marker's next life may have been given out already. A later deletion of a marker therefore raises the count too, and a repeat does not.

## What no key can do

- If a lost life's deletion is never sent, the next write takes up that life, and its rows count as those of an update.
- A deletion that arrives after a later write ends no life. The rows on both sides of it have one key, so the older ones are shown until the purger deletes them, like those of any update.
- A Valkey entry that is rewritten byte for byte, keys included, is the entry that was judged. If it has keys, the gate refuses them for good, so nothing that could be shown is lost.
  One with no keys is [deleted under a `WATCH`](bugs/identical_entry_is_deleted.md).

## What it costs

Each record has one more byte. A revived one has about 32 more in memory, and 8 more letters in its key. The gate sends 24 bytes a key in place of 20, and a sweep about
50 more for each record. None of that was timed.
