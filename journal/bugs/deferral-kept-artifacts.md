# A deferred person's chats were served until the release

Found by a tester (a model), with `deferral_keeps_chat_that_no_hold_keeps`.

**How it showed.** One ticket that Bob shared with Ann was held. His erasure took his own ticket, but searches returned his unrelated chat
for as long as her lawsuit lasted, though no hold keeps an artifact.

**Cause.** A deferral listed only records. The artifacts that name a person hang on her hidden record, which it spared.

**Fix.** From version 8 it deletes the artifacts that name her or are named after her, and sweeps what was made from the first kind as a cascade does
(`shard/jobs/deferred_artifacts.py`). A replay after a loss withdraws again what was left to a build. Erasing the hidden record would have been simpler,
but would take the aliases by which a request finds her, and refuse her later posts for good. As after any deletion, snapshots keep the text until her erasure.

**Tests.** The last three in `tests/simulation/policies/test_deferrals.py`.

**Cost.** The reply to a deferral waits for the primary of the tenant's first shard, where any replica used to do.
