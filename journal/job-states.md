# The states of a job

Ten bugs had one shape: some event met a job in a state that its code had not thought of. `reembed` met a lease or a build
that was set aside, an edit met a first build that was set aside, and a new post met a roll-up that had gone on without it.

A job's state has two halves.

| Half | Where | Changed by |
| --- | --- | --- |
| None, due or set aside | In the item, so it is replicated and restored | `base/job_states.py`, whose table has every event in every state |
| Queued, leased, and its failures | In the primary's memory | `shard/jobs/leases.py` |

The second half is right only while it follows the first. Three rules keep it so: a lease ends with its job, strikes belong
to the inputs and not to the job, and [`reembed`](changing-models.md) ends leases itself.

`tests/simulation/jobs/test_job_model.py` draws histories of edits, posts, erasures, `reembed`, held leases and failovers. Its
model has no states at all. It only says what must be true once the workers have run dry.

## One enum

The table was first a comment, followed by nine lines of exceptions. They were spread over four booleans and a prefix of the recipe,
and three files read those in their own ways. Written out, the exceptions were two more states, both an embedding with something after it.
So there are seven states, and the table is now data. Two facts stay beside the state, since they are about the content: that a vector is owed, and that the build was early.

`outdated` and `retried` both meant that a vector is owed, one during a build and one during an embedding, and some changes of state forgot to
turn one into the other. They are now one fact. The stored form is unchanged, so nothing migrates; a new stored field would have needed the old translation beside it for ever.
