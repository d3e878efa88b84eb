# Showing only what is committed

**The problem.** A replica showed an update, a patch, a deletion or an artifact as soon as it had stored it. A failover
could then take it back. Only new records were held back, and even their phrases and their count showed at once.

**The rule** is in `models/shown.py`, which has one record, two updates, three replicas and three terms. The model fails
with each of six planted mistakes. Two of them shaped the code:

- *Only the last change is held.* A busy record always has a change under way, so the acknowledged one before it would
  never be shown. Each key therefore has a queue.
- *A copy is shown at once.* A restarted primary copies its uncommitted write to one backup, which shows it. Both die,
  and the third leads. The code had this hole for new records too. A replica that answers now holds a copy until it is
  told that it has caught up.

## Options

None but the last was built, so there are no timings of the others.

| Option | Why not |
| --- | --- |
| Close the tenant's gate while a change is under way | Every embedding result is an update, so a busy tenant would never be open. |
| Answer from the new version, and hold the reply until the commit | Searches would wait for syncs, for two seconds when a member dies, and for ever on two nodes with one away. It is used for previews and outside builds, which read the lineage and are slow anyway. |
| Apply a change only after its commit | The fence, the door, merges and purges all go by the catalog, and would each need a second state. |
| **Keep the old rows, phrases and item until the confirmation** | Chosen. The serving processes and the gate do not change. |

## What keeping the old version brought with it

- An artifact's old version may descend from a person whom the new one does not. The catalog knows only the new one, so
  each replaced version that is still to be shown meets the door again whenever something dies.
- Rows of the index may read their text from the files. A purge takes its list of replaced places, and waits for the
  confirmations before it overwrites them. The purge within a new term's copy cannot wait, since the confirmation
  waits for it. A search that then misses a row goes to another replica.
- A replica that is being copied may lack the version before a change, and would show an older one. Until its copy
  ends it holds back only new records. It is trusted only once the others have all of those changes.
- List numbers and the caching of vectors match rows with files by key, so they pass over the keys that are held.
- An outside worker embeds the committed version. Waiting until a record has no change under way could starve it.

## What is left as it was

- An erasure hides by what is stored, committed or not. Waiting there would risk a leak.
- A snapshot may hold an uncommitted update. Its call got no answer, and such a call may take effect later.
- A preview waits four seconds at most, and an erasure's look for its targets and for near ids not at all. At first the
  preview and the near ids were refused until the commit. But a shard with one whole copy left commits nothing until a
  spare is filled, and for that long one stuck write held up the command that erases. What they count is what an
  erasure would reach at that moment.
