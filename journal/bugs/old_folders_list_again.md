# Old data folders listed an erased person again

The list and its tests are gone: [the ledger now decides](found_from_the_log.md).

- **Found by** a developer (a model), in the simulation, in a search for more of [the list's leaks](list_in_snapshots.md).
- **How it showed.** Ada's erasure lists Ben as a bystander, all data folders are copied, and Ben is erased. The nodes start from
  the copies with `--trust-disk`. Ben's keyed digest was in the replicas' list again, until the tenant's next erasure.
- **Cause.** Only the purge of an erasure took people out of the list. The door cannot: an open erasure's target must stay until the
  primary has logged that he was listed.
- **Fix.** Every 20 s a primary looks at each list that it has not yet found clean, and takes out those whose erasure is complete
  (`erasure/forgetting.py`). The next sweep shreds the old version.
- **Test.** `test_old_folders_that_are_trusted_list_no_erased_person_again`.
- **Cost.** One look-up for each listed person, after a start and after each change of the list.

## The log's trace

`LogBystanders` said for ever that an erased person had been listed, even if her certificate counted records and so showed
nothing of that. It is now left out if the shard has a record of hers
(`test_the_log_does_not_say_that_a_person_was_listed_if_a_record_of_hers_is_counted`). If nothing is counted, no fix is possible: the
certificate must not say `found: false`, it is a function of the log, and it says the same itself. A shard does not know what
the others count, so the entry also stays for a person whose only records are on another shard.
