# Keeping a rebuilt summary's place in filters

## The problem

An erasure takes the `meta` of every artifact that it reaches, since nothing shows whose words that holds. So once any one
of a ticket's people was erased, the rebuilt summary no longer matched `{"ticket": "T-1"}`.

## Options

These were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| The client lists keys that are safe to keep | It rests on the client's word. `{"customer": "ada"}` and a headline look like `{"ticket": "T-1"}` to a verifier. |
| The worker returns `meta` | It is sound, but a job names neither its artifact nor its parents' `meta`. Sending those would make every lease larger, and every worker would need the code. |
| Keep a digest of each value, and take back those that a remaining parent has | It needs no option, but the digests of her values would outlast her erasure and confirm guesses. |
| The union of the remaining parents' values | A summary of a public and a private comment would match `{"visibility": "public"}`. |
| **The value that all remaining parents share, for keys in `keep_meta`** | |

The value is read from the parents of the new version, before the result is judged, so it is within that version's
lineage like its text. The keys outlast the erasure only as keyed digests. A value that names an erased person is left out,
since the others' records may still mention her.

Until an erasure, the posted values stand. Setting them at every build would make a repeated post differ from what is
stored, and so replace the artifact.

## Cost

A build whose artifact lacks one of its kept keys reads its parents' records once more, with one call to each of their
shards, and stops at the first parent that leaves no key shared. Other builds read nothing more.
In `python benchmarks/answers.py`, rebuilding a summary of 199 records on four shards took 9.4, 11.6 and 7.9 ms with a kept
key, and 6.1, 6.4 and 5.5 ms with none, on a crowded machine.
