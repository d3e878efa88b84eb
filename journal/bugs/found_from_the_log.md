# `found: false` rested on lists that replicas could lose

- **Found by** a tester (a model). Scripts: `lost_primary_loses_bystander`, `upgrade_forgets_bystanders`,
  `catch_up_loses_bystanders` and `replace_loses_bystanders`.
- **How it showed.** Bob's only record went with Ann's erasure, and he was later certified as never there. It took a lost primary,
  an upgrade, a rolling restart in a burst, or the replacement of a lone node. [Two more cases](bystander_lost_in_a_crash.md) were known.
- **Cause.** `false` was the default, and only [a list of such people](shared_record_not_found.md) prevented it. Everything that
  makes a stub had to get them listed first. Five rounds of fixes each missed one more way.
- **Options.** List them before a catch-up and a copy too, which leaves the default wrong. Keep the lists beside the new rule, where
  they would decide nothing.
- **Fix.** The ledger decides, and doubt is the default. With its exact count, a witness logs whether the erasure took a record that
  names another person, or met a stub that no longer says (`Counted.shared`). The ledger keeps, for each tenant, the first erasure that
  did, or had no witness in some shard, or came before the upgrade. After it, a person's erasure that counts nothing has `at_least`.
  The reply and the preview ask the ledger too. The lists, `LogBystanders`, and the waits of purges, sweeps and moves are gone.
- **Tests.** `tests/simulation/proof/test_bystanders.py`. Its tests of the list itself went with the list. There and in `test_old_shards.py`, a
  typing error after a shared record's erasure is now expected to be null.
- **Cost.** Before, a mistyped person was null only after a loss, or past 32,768 listed people. Now it is null in every later erasure of a
  tenant that has erased one shared record or one record by its id, has one inexact count, or had any erasure before the upgrade. For a
  help desk with shared tickets that is nearly always. The preview still shows that an id matches nothing, and `efface erase` still stops at it.
  A reply with an unmatched target asks the node's own steward, for up to 0.5 s, and is null while an earlier erasure is uncounted.
- **Gain.** No replica keeps a bystander's digest, and the log no longer says of anybody that she shared a record.
