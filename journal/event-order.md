# One order for a record's events

**Problem.** One `revision` stood for the text, each patched field and the deletion. A registration kept none, a change
with no revision borrowed the stored one, and ties were settled in four places. Ten scripts showed bugs of that kind.

**Options.** A model tried every order and repeat of up to five events. The old rules left 173,452 wrong states, and
three fixes for ties left 71,694. A stamp for each part of the record left none. That is `shard/writes/events.py`, and
`tests/shard/test_events.py` explores the function itself, with the stored form in between.

**What the model had left out.**

- *Citations.* An artifact proves that it read the redacted text by the revision that it cites. A redaction at 2 that
  follows a patch at 3 breaks that, since reads have shown the old text as 3. We weighed citing a version, which hits do
  not have, and showing 2 again, which breaks callers that add one. A redaction now always raises the shown revision, and
  the log keeps that number. So the shown revision is the one thing that can depend on the order of arrival.
- *Outside rows.* A row may have been made from any stored event, and a purger knows only its revision. With a custodian
  a redaction must therefore still be above the shown revision, and not below a registration.
- *A later deletion.* We first took a redaction below a marker. But it retires the marker's key, so a restore from a
  snapshot with that deletion would leave no marker, and a repeat would bring the record back. It is refused aloud, as
  one below a later text is.
- *A registration's rank.* The model put it above a redaction. A row at revision 2 would then keep a person whom the
  redaction at 2 drops, with no error. It ranks as a write, and may still pass a redaction at its own revision.
- *Growth.* Removed keys need stamps, so a record keeps 64 KiB of them. Subjects need stamps only while a redaction could
  still come before them, which is since the last text.

**What has no order.** Two writes or two patches at one revision have none. A marker that names nobody drops the patches
that are newer than its redaction, since no erasure would reach them; they are lost if a still later arrival revives it.

**Cost.** An update of a small record takes about a fifth more processor time, and a creation the same as before.
A record that one event has set stores nothing more. A patched or upserted one that has a revision stores those
keys' names again. A registration with a revision reads its record. The log's format changes, so all nodes stop for the
upgrade.
