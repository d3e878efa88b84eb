# A get does not list the subject of a write that was cut after its first step

Ended by [a change of design](../whole-writes.md). What follows was written while it was open.

A write that adds a subject [commits it first](conflict_keeps_subject.md), under the record's old version. If the write
ends there and is not sent again, erasing that person takes the record. Lineage and a preview show that, and a get does not.

**The attempt.** The first step also stored the new ids, and a get listed them once they were committed. A tester (a model) then
read one version with two lists of subjects, with `one_version_two_subject_lists.py`. That broke the promise that a version never stands for
two contents, after any crash in such a write. It was taken out.

**Weighed since, and not built.**

| Idea | Why not |
| --- | --- |
| The first step reserves a version, which a get shows with the new ids once the term has changed | A replica would have to know that the step was committed in the new term, or it shows an id that may yet be lost. A write can also be cut within a term. And readers would see a version that no write returned |
| The primary later raises the version of a record that was left so | A retry that comes after that is in doubt, where it now finishes. And such a write would beat an acknowledged second step that only an unmerged disk has |
| The record's next write lists the ids | A repeat would raise the version, which breaks `if_version` for a later record of the same batch. Until that write nothing is gained |

**What is left to try.** The first step could raise the version. The retry's `if_version`, job results and the rule for
late merges all rely on its staying, so each would have to change. Or a get could list such subjects in a field of their own.

**Tests.** `test_a_get_lists_the_person_whose_erasure_takes_the_record` in `tests/known_bugs`.
`test_a_write_that_a_failover_cut_after_its_subjects_is_finished_or_in_doubt` checks that the version keeps its content.
