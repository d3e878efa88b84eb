# Rolling back a former member's uncommitted writes

**Problem.** From five nodes up, a spare gets only new writes, and the member that it stands in for counts as a copy of all earlier ones. That member
may have writes which the next term lacks. A start loaded only each key's newest version, so [a merge brought them back](bugs/merge_brings_uncommitted_writes.md),
in the place of versions on which later replies had rested.

**Options.** A test was written first, with nine kinds of uncommitted write and five kinds of later reply. 0.4.0 failed 36 of its 45 cases.

| Option | Verdict |
| --- | --- |
| Take nothing from a former member that a later term has ruled out | It drops the records of which no older version is loaded. |
| Keep cited lineages in the merge, or count only changes as progress | The first still hangs, and the second loses the acknowledged child. |
| Store again whatever a reply rests on | It cured a hold and a child in a trial. It cannot cure an erasure, which rests on every item that it does not reach, nor a read. |
| Fill the spare before the first write | Writes would wait for a copy of the shard at each failover. |
| Roll back, as Raft does | Chosen. |

**How.** It needed no new format of files, since those keep a replaced version until the next purge.

| Question | Choice |
| --- | --- |
| Where does a term end? | The new primary logs its last seqno in `Discard`, for each holder that is not trusted. A seqno for each tenant would have grown with the tenants, so seqnos now rise across the shard. |
| Who keeps the replaced versions? | A purge waits for the commit of their replacements. A replica that does not serve cannot tell what is committed, so it sweeps only once a probe has told it. |
| What of a discarded item that has replaced nothing? | It is taken as a late write, and only if no member has its key. Dropping it would turn a purge that came too early into the loss of a record. A staged redaction is not taken. |
| What if the new term began from files, without that holder? | Its two disks may be old, and the write acknowledged. So it is rolled back, and then offered as a late write, by the rules of `late_merge.py`. |
| What if the former member lacks a write that the new term keeps? | The primary sends the spare its unconfirmed changes. After a start it cannot tell those, so it sends the last 16 MiB. |
| What if a snapshot has saved such a write? | A snapshot waited only for new records, so a give-up loaded an uncommitted edit. It now waits for the commit of every change that it has read, and fails while that cannot come. |
| What if a power cut has kept a later change, and lost an earlier one? | Once the spare has those 16 MiB, all of them count as discarded on the absent holder. |

**Wrong guess.** The plan was for the former member to drop every discarded item. But a remote record or a watermark waits for no confirmation, so its
earlier version may be gone.

**Cost.** One entry of the log in a term that begins with a holder who is not trusted, before its first write. Up to 16 MiB a shard go to a spare after a start
with a member missing. The gaps in a tenant's `seen` show how much the shard's other tenants write. A term's 2^32 seqnos are now for the whole shard.
A replica that is left out keeps replaced text until it is trusted again or destroyed, as it does erased text. All of it but the resending waits for version 8.
