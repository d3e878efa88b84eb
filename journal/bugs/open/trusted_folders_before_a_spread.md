# Trusted folders from before a spread keep the moved records where no get looks

Open. **Found by** a tester (a model), on real nodes, with `02_trust_disk_gained_subject.py --spread`.

**How it shows.** Folders are backed up, a tenant is spread, and the backups are started with `--trust-disk`. The bundle gives
back the new ranges, and the folders have the records on the old shard. A search finds them and a get does not. If such an id is
written again, the old text is found too, and only the erasure of one of its own people takes it. An erasure takes those
records but leaves them out of a count that it calls exact. A restore from a snapshot has none of this. On the tenant's first shard, the old
record [gives way](../regrouping_brings_moved_records.md) once the new one is cited or gains a person.

**Weighed, and not built.**

| Idea | Why not |
| --- | --- |
| Turn them into remote records, as a `give-up` does | That destroys the only copies |
| Put the ranges back, as a restore does | The log does not say how old each folder is, and a holder with a newer disk may return |
| Refuse the start | One tenant's spread would shut out an operator who has no snapshot |

**What is left to try.** Each primary hands such records to their owner, which keeps those that it lacks.

**Test.** `test_trusted_folders_from_before_a_spread_give_every_record` in `tests/known_bugs`.
