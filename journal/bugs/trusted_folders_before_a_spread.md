# Trusted folders from before a spread kept the moved records where no get looked

**Found by** a tester (a model), on real nodes, with `02_trust_disk_gained_subject.py --spread`.

**How it showed.** Folders were backed up, a tenant was spread, and the backups were started with `--trust-disk`. A search found the
moved records and a get did not. If such an id was written again, the old text was found too, and only the erasure of one of its own
people took it. An erasure left those records out of a count that it called exact. Another tester (a model) showed
with `03_trusted_strays_free_erased_ids.py` that their erased ids could be written again, and that a rewritten one outlived its first person.

**Cause.** The bundle gave back the new ranges, and the folders had the records on the old shard.

**Fix.** A trusted start marks every tenant that has ever moved a range. Each primary of its shards gives what it has of other shards'
ranges to their owners, which keep the records that they lack or have in an older version. It then leaves remote records as a move does, and logs `HandedOver`.
Until all have, the tenant's gate is closed, its records take no write, its ranges stand still, and no erasure's count of it is exact.

| Rejected | Why |
| --- | --- |
| Turn them into remote records, as a `give-up` does | That destroys the only copies |
| Put the ranges back, as a restore does | The log does not say how old each folder is |
| Refuse the start | One tenant's spread would shut out an operator who has no snapshot |
| Hand them over while the tenant is served | A get would miss them meanwhile, and a search could give them twice |

**A bug of the fix.** At first an owner took only the records that it lacked. A tester (a model) showed with `01_hand_over_drops_newer_version.py`
that an owner which was given up then kept its snapshot's older versions, and the only newer copies were destroyed. Versions are now
compared, unless the owner's record is erased. The first shard never takes a range, so no lineage holds the number that is replaced.

**Tests.** `tests/simulation/upgrades/test_trusted_spreads.py`

**Cost.** A new command in the log. After every trusted start, also on current folders, such a tenant waits until each of its shards
takes writes, and until the owners have room. So if one of its shards is lost, all of it waits for the `give-up`. Snapshots wait too,
and so do the erasures in the snapshots of its shards, once one of them is that tenant's. A handed record has a new seqno, so it beats a later
version on a newer disk that returns afterwards. The manual calls that version lost.
