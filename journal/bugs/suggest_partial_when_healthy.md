# Suggestions were partial on a healthy cluster

- **Found by** a tester (a model), on real nodes.
- **How it showed.** A tenant on 2 shards had 40,000 distinct phrases. Each reply for a prefix that they share was `partial`.
- **Cause.** Each shard is asked for more of its best until no unnamed phrase could beat them. With counts of 1 that never
  ends, since one phrase at the end of each list would add up to 2. The flag was true: the answer was not proven.
- **Fix.** If 256 or more from each shard prove nothing, `server/reading.py` counts all phrases with the prefix, page by page.
  Dropping the flag was weighed, but the answer could then be wrong in silence.
- **Tests.** `tests/simulation/reads/test_suggestions.py`.
- **Cost.** Such a suggestion takes time in proportion to the phrases with its prefix.

## Past 500,000 phrases

The first fix stopped there, and the reply was still `partial`. No cleverer exchange helps: with counts of 1, finding a phrase that two
shards share is set intersection, which must read both lists.

- **Fix.** The shards' pages are merged in order, so memory needs no bound, and each step takes 4,096 phrases. We had rejected this once,
  since it took 2.6 CPU-seconds for a million phrases and each keystroke asks again. So a serving process makes one such long scan at a time,
  and gives one up as soon as its pace shows that it would take over 15 s. Those replies are `partial`, as under any overload.
- **Tests.** `test_suggestions_are_whole_though_more_phrases_have_the_prefix_than_are_counted`, and the two beside it.
- **Cost.** Such a reply takes seconds, where a partial one came at once.
- **Left.** The limit is now one of time, at some millions of phrases. Only one list for the whole tenant would lift it.
