# A delayed write with no `seen` replaced a later one

**Found by** a tester (a model), with the script `late_write_without_seen`.

**How it showed.** A proxy held a plain HTTP write. Its sender gave up and wrote newer text, which was acknowledged. The
proxy then delivered the first request, and the record went back to the old text. Patches, deletions and artifacts did the same.

**Cause.** For a request with no `seen`, the node supplied its own token when it read the request. That fences only the
delays after the node. Nothing in such a request says when it was sent, so no rule can order it.

**Fix.** A write with no `seen`, `revision` or `if_version` gets `unordered`, with a message that names the three, if it
would change what a record or an artifact shows. That includes bringing back a deleted one, since a deletion is an
acknowledged write too. It may still create, repeat, add subjects, and change what its own request has created.
`"seen": "*"` asks for the old behaviour. The refusal is an item's status and no HTTP error, since other items of the
batch may have been stored on other shards, and an error says that nothing changed.

**Test.** `tests/simulation/writes/test_blind_writes.py`.

**Cost.** Programs that overwrite over plain HTTP must add one field. The Python client, and so the importer and the
commands, always sent `seen`. The stream and the console write no items. No stored format changes.
