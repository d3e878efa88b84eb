# A leased artifact kept the old model's result after `reembed`

- **Found by** a tester (a model), with the script `reembed_skips_leased_artifact`.
- **How it showed.** `reembed --rebuild` ran while a worker held a build. The result, made from the old vectors, was
  `stored`.
- **Cause.** `reembed` passed over an artifact that waited, and nothing ended its lease.
- **Fix.** As in [reembed_keeps_old_model](reembed_keeps_old_model.md), also for an artifact that is away after an erasure.
- **Test.** `test_reembed_ends_the_lease_of_an_artifact`
- **Cost.** `reembed` now counts the artifacts that waited already, as it does records.
