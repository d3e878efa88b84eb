# The nightly job gave workers the probe's canaries to summarise

- **Found by** a developer (a model), with a test of the nightly job.
- **How it showed.** A worker got a `summary` job of a tenant that no client can name, and its result was refused, since that
  tenant's vectors have one dimension.
- **Cause.** The nightly job took every tenant of the shard.
- **Fix.** It passes over the probe's.
- **Test.** `test_the_canaries_of_the_probe_are_not_condensed`
- **Cost.** None.
