# The states of a job

Ten bugs had one shape: some event met a job in a state that its code had not thought of. `reembed` met a lease or a build
that was set aside, an edit met a first build that was set aside, and a new post met a roll-up that had gone on without it.

A job's state has two halves.

| Half | Where | Changed by |
| --- | --- | --- |
| None, due or set aside | In the item, so it is replicated and restored | `shard/jobs/states.py`, whose table has every event in every state |
| Queued, leased, and its failures | In the primary's memory | `shard/jobs/leases.py` |

The second half is right only while it follows the first. Three rules keep it so: a lease ends with its job, strikes belong
to the inputs and not to the job, and [`reembed`](changing-models.md) ends leases itself.

`tests/simulation/test_job_model.py` draws histories of edits, posts, erasures, `reembed`, held leases and failovers. Its
model has no states at all. It only says what must be true once the workers have run dry.
