# Suggestions were partial on a healthy cluster

- **Found by** a tester (a model), on real nodes.
- **How it showed.** A tenant on 2 shards had 40,000 distinct phrases. Each reply for a prefix that they share was `partial`.
- **Cause.** Each shard is asked for more of its best until no unnamed phrase could beat them. With counts of 1 that never
  ends, since one phrase at the end of each list would add up to 2. The flag was true: the answer was not proven.
- **Fix.** If 256 or more from each shard prove nothing, `server/reading.py` counts all phrases with the prefix, page by page.
  Dropping the flag was weighed, but the answer could then be wrong in silence.
- **Tests.** `tests/simulation/test_suggestions.py`.
- **Cost.** Such a suggestion takes time in proportion to the phrases with its prefix.
- **Left.** Past 500,000 of them the reply is still `partial`. An exact answer there needs one list for the whole tenant.
- **Tried for that.** Merging the shards' pages in order needs no bound on memory. But it took 2.6 CPU-seconds for a million
  phrases on two shards, before the network, and each keystroke would ask again. No cleverer exchange helps: with counts of 1,
  finding a phrase that two shards share is set intersection, which must read both. We kept the bound and the true flag.
