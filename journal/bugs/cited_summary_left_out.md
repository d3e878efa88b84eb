# A search missed a nightly summary as it moved

**Found by.** A tester (a model), with the script `cited_summary_left_out`.

**How it showed.** While clients cited a spread tenant's summaries, about one search in a thousand lacked one, and was not
`partial`. Reading showed the same in previews and lineages, which could also count it twice, as could the scores of words.

**Cause.** The summary goes to the first shard, and then its home gives it up. A read asked the shards side by side, so it
could meet the summary on neither or on both.

**Fix.** A read asks the homes first. Each names the summaries that it has met, and the first shard then leaves those out.
Previews and lineages always do so. A search does between `BeginPassing` and `EndPassing` in the log, and a run of handovers
shares one such span. A flip in the log for each summary was not built: each would start every read of the tenant again,
so a client that cites thousands would starve the long ones.

**Test.** `tests/simulation/spreading/test_passing_summaries.py`.

**Cost.** Two new commands, and two entries for each run of handovers. During one, and for up to 3 s after it, the tenant's
searches take two rounds and are neither batched nor cached. A preview of a spread tenant takes two rounds.
