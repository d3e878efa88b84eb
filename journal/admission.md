# Admission of large calls

**The problem.** A process started up to 65,536 calls side by side, and learnt nothing of their callers' time-outs. A read that was late for 0.15 s went
to the next replica too. So a crowd of large reads made all of them late, tripled itself, and ran on for nobody. Three nodes showed it with lists
of erasures, and with privacy requests (see [the bugs](bugs/large_calls_had_no_line.md)).

**The rule.** A slow answer never adds load.

| Part | Where |
| --- | --- |
| A large call states its line. Few run at once, tenants take turns, and one tenant gets half of the places at most. Previews have spare places for tenants that hold none. The rest get 429 after the line's patience, or at once if the line is already half that old. | `Call.limit_of_line`, `base/admission.py` |
| A caller that times out, is cancelled or loses its connection ends the call. | `wire.CANCEL` |
| A large read goes to another replica only if the first fails, or its process does not answer a knock for 0.5 s. | `Readers.ask` |
| A fan-out that needs every shard waits before it begins, where a refusal wastes no shard's work. | `server/requests.py` |

Writes, replication and freshness rounds have no line here, and are never cancelled.

## Options

- **Send the deadline with each call.** That changes the frame, so it needs a new wire version, and it does not end the loser of a hedge. A frame that cancels
  needs neither: 0.4.0 answers it as an unknown call, under a number that the caller has forgotten.
- **Estimate each call's wait from the usual time of its kind.** A preview takes from a millisecond to half a minute, so the estimate says little. The age of the line's head needs none.
- **Lines in the stores alone.** Under steady overload each match then waits about as long as the patience in every store, and one refusal wastes all other shards' answers. This was reasoned, not run.
- **One pass over the tenants for all matches that wait.** It was not built. An id has another digest in each tenant, so only the cost of opening a tenant would be shared.

## Figures

Three nodes on four crowded cores, one run each. The figures of 0.4.0 are a tester's, on other days.

| Load | 0.4.0 | Now |
| --- | --- | --- |
| 8,000 requests at once, with aliases | 940 to 1,423 acknowledged in three minutes, and nodes restarted | All in 66 s. Every refusal was a 429 |
| 300 requests over 8,000 tenants | Up to half failed, and others' writes waited 15 to 20 s | All in 40 s, and others' writes waited up to 0.6 s |

## Cost

A preview that meets a silent replica goes on after 0.65 s, where it took 0.15 s. One on a replica that is slow, and not yet named so, waits for it.

## What is left

- A request for `"*"` costs about 17 µs for each tenant, and each shard first picks its own from all of them. So 8,000 in a minute over 50,000 tenants need about 200 cores (estimated). They are refused, and harm nothing else.
- The `total` of a list of erasures is summed in one step over the batches that its filter passes.
- A plain HTTP client that only closes its sending side may still want its reply, so its read goes on until it ends or times out.
