# `give-up` emptied copies on living nodes

- **Found by** a developer (a model), as a limit of the design; a tester (a model) showed the loss in `clean_stop_strands_shard`.
- **How it showed.** After `give-up`, acknowledged records got 404, though a node that was up had held them.
- **Cause.** The new members destroyed whatever they had, and other holders were released. An old copy may lack a subject that a
  record has gained, so it might have served an erased person.
- **Fix.** Every holder that is up becomes a member, and keeps its copy. `shard/reloading.py` passes its records through the door
  again, which gives them the logged subjects and stubs those that were erased, and turns records that have moved away into remote
  ones. A snapshot's item replaces an older one, and then all members are merged. So that this holds everywhere, subjects and
  reached records are now logged even where the nodes share no bundle.
- **What is left.** Records that a spread moved *to* the shard after the snapshot lie in another shard's part of it, and are not
  fetched. They would need new numbers, and so would the lineage that names them.
- **Tests.** `tests/simulation/restores/test_giving_up.py`.
- **Cost.** A cluster with no bundle now logs an entry for each change of a record's subjects, and 16 bytes for each erased record,
  as others already did.
