# One batch within the limits caused failovers

- **Found by** a tester (a model). Script: `heavy_batch`.
- **How it showed.** 57 MB of Chinese text, a million phrases, or six million `meta` keys got 503 at every try. There were up
  to 13 failovers, and other tenants waited 67 s.
- **Cause.** Work was cut by items and bytes, but a byte of Chinese or of `meta` costs a hundred times one of a vector. A
  record of 4 MiB took 1.5 s, and up to 64 were indexed in one step when they were confirmed, loaded or compacted. The whole
  batch was also one call, with 12 s for a minute's work, and its body was decoded in one step of 4 s.
- **Fix.**
  - `engine/cost.py` estimates an item's parsing, and steps are cut by that.
  - `engine/index/parser.py` finds a long record's words chunk by chunk, before the step that shows it.
  - A primary ends a call after half a second's parsing, and the serving process sends the rest again
    (`shard/writes/budget.py`). Only two heavy calls are at work at once.
  - Results of jobs wait for a commit after as much.
  - A member gets up to 4 s more to answer a batch that is long to parse, before it counts as silent.
  - `server/http/piecemeal.py` decodes a long batch in parts.
- **Weighed.** Parts by effort at the serving process alone: it cannot know that a small update stands for a large record.
  A faster parser would have moved the bound and not made one.
- **Tests.** `tests/simulation/writes/test_heavy_writes.py` and `tests/http/test_piecemeal.py`.
  `tests/simulation/writes/test_writes_at_the_limits.py` has the full size, and charges virtual time for parsing. It replaced tests on
  real nodes, whose limits in seconds hold only with three free cores.
- **Cost.** A heavy batch waits for a commit after each half second of parsing. A dead member is dropped up to 4 s later
  during one. An update of text that is not ASCII, or with much `meta`, shares its step with fewer others.
- **Left.** A record's words are still sorted in one step, 0.5 s for 4 MiB of Chinese, and a neighbour's write waited 2.4 s
  on a crowded machine. A load, a merge and a move parse such a record in one step of 1.5 s.
  While the built-in worker also embedded such records, a neighbour's write took up to 8 s, and none failed. That is near a
  commit's limit. Wrong guess: that results piled up before the members. Bounding those left the figure as it was.
- **Since large calls [take turns](../neighbours.md),** with three nodes on two cores: neighbours' writes waited at most 0.6 s beside the phrases,
  0.3 s beside the `meta` keys, and 1.3 and 1.5 s beside the Chinese text. The script's limit is 1.5 s. Each replica still sorts a record's words in
  one step of 0.45 s. The search loops cannot read so large a run unsorted, so the sort cannot simply be left to a thread.

## The sort

- **Fix.** A record with a megabyte of words is shown in a step of its own. Before that, a thread builds its run in private memory (`sort_aside`
  in `engine/index/runs.py`), which is wiped afterwards. The step only copies it, so no search meets an unsorted run.
- **Gain.** For 4 MiB of Chinese, the sort's share of the step fell from 0.19 to 0.01 CPU-seconds, and the whole step from 0.25 to 0.08.
  On real nodes the gain is **not shown**: the script ran once, at a load average over 100, where a neighbour waited 1.5 s and it could not judge.
- **Tests.** `test_the_longest_sort_of_words_on_the_loop_does_not_grow_with_the_record` and
  `test_words_that_are_sorted_ahead_give_the_very_same_run`. The expected failure had counted every sort, so it would also have counted the thread's.
- **Cost.** About 100 MB of memory while such a record is sorted, and its words are hashed twice.
- **Left.** Hashing and copying still grow with the record, up to its limit of 4 MiB. A start, a copy and a move index it as before.
  A later write to the same shard is shown after that record, and so still waits for the thread.

## A small write met a step at each of its waits

The binder's count added one bundle write before a reply, and the simulated worst wait of another tenant's write rose past its limit of
a second, to 1.10 s. Parsing yielded only one turn of the loop between steps, so each wait for a disk or a peer cost a whole step. It now
rests for a tenth of each step's estimate, and the worst wait is 0.39 s. Only texts that need several steps pay that tenth.
