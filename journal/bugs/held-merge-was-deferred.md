# A `merge` that got `held` erased a later record

Found by a tester (a model), with `held_merge_erases_at_release`.

**How it showed.** Under a hold on everything, a `merge` named an erased person and a new id. It got `held`, which says that nothing was changed.
Cy's ticket was then stored under that id, and the release erased it.

**Cause.** A merge erases its id through the ordinary call, which defers what is guarded.

**Fix.** That erasure may not be deferred. The primary also answers `held` for an id that is absent or lost, so a dry run agrees with the write.
If a hold overtakes the merge, it gets `unavailable`, and `held` when it is sent again.

**Tests.** The last three in `tests/simulation/policies/test_guards.py`.

**Cost.** None.
