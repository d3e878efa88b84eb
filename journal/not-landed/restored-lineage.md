# Subjects and erased ids after a restore

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [restored-lineage.md](../restored-lineage.md) or rewrote there.

failovers; `test_refused_subjects.py` has those races. Reading then found three gaps, which 2,048 random schedules had not. Each failed at the first try once it was
written as a schedule by hand:

| Gap | Effect | Rule |
| --- | --- | --- |
| A fork's rescue kept a logged subject and dropped its retraction | A bystander's record is erased at the next restore | `control/rescue.py` leaves out what the fork itself retracted, and keeps a retraction only for subjects from before the fork |
| After a restore, a first write was not logged again under a retraction in flight | A second restore frees the record from that subject | Every subject that is not stored yet counts, not only those that a stored record gains |
| A try that only a lost primary had was merged after its subjects were retracted | The record gains unlogged subjects, or is erased after "nothing changed" | The refusal stamps the record anew before it retracts, so the old try loses the merge |

We had thought that the first needed several faults at once. It needed one: a node that abandons a fork rescues its *whole*
log, so any fork revived every subject ever retracted. Passing retractions on unchanged would have been a leak, since their
positions mean other entries in the winning log.
