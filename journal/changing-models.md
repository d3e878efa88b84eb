# Changing a tenant's model in place

**The problem.** A tenant's vector size was fixed, and the manual said that a model of another size needs a new tenant. A new tenant
has none of the old one's tombstones. A tester (a model) loaded one from the source's export, and it served a person whose erasure
was complete. `reembed` for a model of the same size served both models' vectors in one ranking until it had ended, and said nothing.

| Option | Why not, or why |
| --- | --- |
| A call that copies tombstones to a new tenant | Digests are made with the tenant's own, so they cannot be copied, and the ids are gone. It would also leave the step to the user. |
| Keep both models' vectors, and switch when the new ones are whole | No search would be partial. But the index would need two sets of vectors, and writers and workers two models at once. Not built. |
| The primary rewrites every item, page by page, as `reembed` did | The client drove the pages, so a crash left a tenant half changed. A snapshot, a moved range or a late write from before the change brought old vectors back, with nothing to tell them by. |
| One entry of the log, and each chunk names its model | Chosen. An old vector is then treated like erased content: whichever way it comes, the slice drops it. |

**How it works.** `ChangeModel` sets the tenant's `model_at`. `engine/renewal.py` maps an item with older chunks to one with no vectors
and with the right job. That map depends only on the item and the log, so each replica applies it by itself, and nothing is written until
a new vector comes. The index publishes its old parts with no dimension, which the kernel already skips, and puts new rows in a new part.
The mark is on the chunk and not on the item, because an update mixes stored chunks with new ones.

**When it has ended.** "No job waits" never holds for a busy tenant. Nor do the jobs that waited at the change all end: a tenant
that supplies its own vectors may have some text with none, and no embedder. The first build waited for those, and stayed `partial` for good. So an item
notes which vectors it has lost, and each primary goes once through its waiting items, stopping at each such item. A move of a range or any loss opens the question again for all of the tenant's shards.

**Ending once was not enough.** Testers (models) found three searches that lacked most of a tenant and were not `partial`: after a backlog that
never had vectors, after writes during a change with `keep_serving`, and after a write between a finish's count and its entry.

| Option | Why not, or why |
| --- | --- |
| Say `partial` while anything waits | It never ends under steady writes. |
| Wait for all text, embedder or not | That was the first build, above. A tenant that had an embedder may also give it up with the old model. |
| Store when each item began to wait | A backlog is one bit an item, and a time would be 32. |
| Each search asks its shard for the oldest waiting item | It costs every search, and replicas would disagree. |
| One pass after another, and a report that can be taken back | Chosen. When a pass ends, whatever waits has come since it began, which bounds its age with no stored time. |

A shard reports itself whole after a pass that stopped at nothing, or a repeated pass of under 25 s. While the tenant has two models it takes that back
when 50 s have gone since its last finished pass began. The gap keeps a slow worker from flipping the flag. A new primary knows no ages, and allows 5 s.
The first lease of an embedder also takes the reports back, since they were made without the text that never had a vector.
A finish and a cancel always ask for new reports. Refusing the old model's writes before the count would have needed a second entry, and a way back if the caller died between the two.

**Names.** Fencing the leases is not enough for two models of one size: a worker of the old model that still runs simply takes the new
jobs. So a model may have a name, which workers, writers and searches must then give.

**A change with no new name is still open.** If `reembed` keeps the size and the name, the old model's workers and writers can still store
vectors, and searches then mix two models. Three cures were [built as trials](../experiments/unnamed_models), and none was kept.
Each ran once on real nodes against three reproductions of earlier bugs, which call `reembed` with no name as the released versions allow, and which hold today.
Each fence also met four simulated sources of old vectors: a worker that was busy before the change, one that was idle, one that restarts after it, and a writer.

| Trial | Old vectors that still get in | Reproductions that still hold |
| --- | --- | --- |
| Refuse a change that gives neither a name nor another size | Not run. A refused change starts no second model. | 0 of 3. Each stops at the refusal. |
| Give no job to a worker that had asked for one before the change | 2 of 4: the restarted worker's and the writer's | 1 of 3. A sound worker that runs on gets no more jobs, so an edited summary keeps its old text. |
| Give no job to a worker that had embedded for this tenant before the change | 3 of 4: the idle worker's too | 3 of 3 |

The last trial holds only because it misses the workers of those reproductions. It would still starve a sound worker that had embedded for the tenant.

No better fence exists. Take two histories in which a worker runs, `reembed` is called with no name, and that worker asks for a job.
In the first the worker has the wanted model, as when the operator replaces vectors that came with writes, and it must be served.
In the second it has the old model, and it must not be. The cluster has received the same requests in both, so it answers both alike.
Tokens and connections are the same in both too. A writer gives no name of its own, and a worker draws a new one at each start.

Two more ideas were weighed and not built. The cluster could tell models apart by their vectors for a fixed text, but it cannot ask a writer for one.
It could name the new model by itself, but that starves every running worker as the first fence does, and refuses every search that gives no name.

A later look added two more. A result that equals the dropped vector of its chunk shows the old model. But one reproduction needs just such results to be stored, and
a tenant with both simulated and real vectors gives equal and unequal ones from one sound worker. The first embedder after the change could also fix the model for all others, but the old one may come first.
Neither reaches a query. The third reproduction searches with the old model's vector after the change, and needs an answer, so it asks for a mixed search itself. No cure can keep all three.

So the caller has to supply the missing fact, and [the refusal](../experiments/unnamed_models/refuse.patch) is the only sound cure. It would need a way to say that the model is the same one, and an upgrade step. It has since been [adopted](bugs/unnamed_reembed_mixes_models.md).
It was left out because the released `efface reembed TENANT` and `Client.reembed(tenant)` had to keep working. The price is this wrong answer, for an operator who
gives no name and leaves the old model running. The command's warning does not prevent it, and the client and HTTP give none.

**Wrong guesses.**

- That a worker with no name could still build summaries for any tenant. The 19th random schedule had one return its own model's vector.
- That dropping the vectors of a write which the change overtakes was enough. In the first schedule such a write waited for a frozen node until
  the change had ended, and its writer was told `stored`. It now gets 503, and its next try 409. With no name it stays `stored`, since a second try would pass old vectors off as new.
- That the client's retries of a `partial` search did no harm. They would triple every search for hours, so the reply says `reembedding`.

**What it costs.** One byte a chunk on disk, and up to five after a change. Vector search is incomplete until the workers are done, where
it used to be complete and mixed. Each replica reads all of the tenant's items once, and builds wait for that. A tenant whose model has ever changed
is `partial` for a moment after any loss. An emptied part of the index stays until the next start.

**Tests.** `tests/simulation/jobs/test_model_changes.py`; `tests/simulation/models.py` in every random schedule; `no_search_mixes_models` in `efface chaos`.
