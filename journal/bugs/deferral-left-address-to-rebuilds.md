# A deferred person's address came back in a rebuilt summary

Found by a tester (a model), with `deferral_lets_keep_meta_restore_address`.

**How it showed.** A hold deferred Bob's erasure, which took his other ticket by its id. That ticket's summary was rebuilt, and
`keep_meta` copied his address from the agent's reply. His erasure after the release no longer reached the summary, so the address was
served after `complete`. An artifact with the address in its id was rebuilt too, and a post could bring it back.

**Cause.** One question, whether a person has a tombstone, also decided whether her address may be shown. A deferral leaves no tombstone.

**Fix.** `Door.unmentionable` is the second question, and counts deferrals. Rebuilds, kept `meta`, previews, restores from folders and posts ask it.
`erased_people` could not be widened, since its other callers would destroy what the hold keeps. A post may still show the address if it names her or
descends from a record of hers, because her erasure will reach it. So the summary of a held ticket can be posted as before.

**Tests.** The first two in `tests/simulation/policies/test_deferrals.py`.

**Cost.** One query for each address in a post or rebuild, only in tenants that have had a deferral.
